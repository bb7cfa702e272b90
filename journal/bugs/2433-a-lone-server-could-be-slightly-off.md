# 2433. A lone server could be slightly off

**Found by** the expected failure of [2200](2200-a-lone-server-was-never-compared.md). A server that was alone in its class added 0.001 to a score, and was never found.

**Cause.** Two classes could differ by twice what one level in each pixel does. That is right for a model with a step, such as a sort, where the last bit can do as much. On a slope, a float's last bit is some 30,000 times smaller than a level. Two that were wrong alike were compared only with each other.

**Fix.** If the graph has only the continuous operators of ordinary networks, the bound is a two-hundredth of a nudge, or 1e-4 if that is more. A slope so steep that a nudge moves the output by a quarter counts as a step. ResNet-18, EfficientNet-B0 and DINOv2-small were at most 9e-6 apart on three kinds of processor ([2430](2430-int8-on-every-processor.md)'s script), so they never come near it.

Such a model's checks and votes now ignore classes, unless a server has `--tolerance`. A majority in half precision would otherwise outvote the sound.

**Tests.** `test_so_it_is_if_it_is_only_slightly_wrong` and `test_so_are_two_that_are_wrong_alike_…`.

**Cost.** In a mixed fleet, some checks of parity jobs go to another class, and are not compared.

**Left.** A model with a step keeps the old bound and its classes, and has an expected failure. [2432](2432-no-answers-held-a-wrong-machine.md) catches wrong rounding there.
