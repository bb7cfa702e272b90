# 2432. Without exact known answers, a wrong machine served

**Found by** the review of what [1220](../1220-known-answers.md) left. A processor that rounds upwards served a version that release 0.3 had deployed. It also served one that a machine of another class had, within the tolerance between classes.

**Cause.** A version's answers hold a server to the bits only in the class that recorded them.

**Fix.** Where they cannot, a load first runs a built-in model. It multiplies two matrices of whole numbers, whose sums are exact in any order, and then rounds once. So it has one right answer on every processor, which is checked in doubles. Having the first server record a version's answers would let a faulty one define them.

**Tests.** `test_a_wrong_server_does_not_serve_what_release_0_3_deployed`, which was an expected failure, and the next. The faulty server of `test_a_rollout_stops_…` now turns faulty after its first load, which it would otherwise fail.

**Cost.** One session of two operators in such a load.

**Left.** It covers float products and rounding. A fault that only the version's own operators show is left to spot checks, until that version is deployed again.
