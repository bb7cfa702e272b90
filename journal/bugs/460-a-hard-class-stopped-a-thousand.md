# 460. A hard class stopped the reconstructions of a thousand

**How it showed.** In the core's harness, a model of 1,000 classes had one that reconstructions had always kept a fifth of the
time, and the rest were perfect. Its reconstructions were withheld. No real model of that size was tried.

**The cause.** The watch on [each class](241-a-rare-class-drifted-unseen.md) had one floor, however many classes there were.
The more there are, the worse the hardest is kept, with no drift at all.

**The fix.** A class that has once done as well as training measured keeps that floor. For any other it is divided by the
logarithm of the number of classes seen: by one up to ten classes, and by three at 1,000. The cost is that among 1,000
classes, one that is badly kept from the frontend's start stops reconstructions only below a fifth of the version's
floor, after about 90 checks. A class that is always worse than that still stops them all, which is meant.

**The test.** `a_class_that_was_always_hard_does_not_stop_the_reconstructions_of_a_thousand` in
`crates/core/tests/frontend/evidence.rs` failed before. The test after it shows that one class in 1,000 still stops them
if it drifts, or is always lost.

**The attack.** An independent attempt gave 1,000 classes each its own steady agreement in the core's harness, from 100% down to 60%, 45% or 30%. In 600,000 groups of each, reconstructions never stopped. No real model was tried.
