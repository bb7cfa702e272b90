# 2433. A lone server could be slightly off

**Found by** the expected failure of [2200](2200-a-lone-server-was-never-compared.md). A server that was alone in its class added 0.001 to a score, and was never found.

**Cause.** Two classes could differ by twice what one level in each pixel does. That is right for a model with a step, such as a sort, where the last bit can do as much. On a slope it does about 30,000 times less.

**Fix.** If the graph has only the continuous operators of ordinary networks, the bound is a two-hundredth of a nudge, or 1e-4 if that is more. A slope so steep that a nudge moves the output by a quarter counts as a step. ResNet-18, EfficientNet-B0 and DINOv2-small were at most 9e-6 apart on three kinds of processor ([2430](2430-int8-on-every-processor.md)'s script), so they never come near it.

**Test.** `test_so_it_is_if_it_is_only_slightly_wrong`.

**Cost.** None for sound servers.

**Left.** A model with a step keeps the old bound, and has an expected failure. [2432](2432-no-answers-held-a-wrong-machine.md) catches wrong rounding there.
