# 2605. A vote across classes fenced a sound server

**Found by** a review of [2200](2200-a-lone-server-was-never-compared.md), and reproduced in the core's harness only.

**Cause.** A sound server that is alone in its class differs from a faulty one of another, by more than nudges explain. The vote then holds both to the majority's output, with no allowance for rounding between classes. If the input is at a step, both are outvoted and fenced.

**Fix.** Once the other server's own class has shown it to be wrong, the first is cleared, since nothing else was held against it.

**Test.** `a_lone_server_that_only_rounds_otherwise_is_not_fenced_beside_a_faulty_one` in `rechecks.rs`.

**Cost.** If both are wrong, in different ways, the lone one is found only by its next spot check.
