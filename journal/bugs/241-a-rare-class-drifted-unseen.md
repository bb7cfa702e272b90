# 241. A rare class drifted unseen

**How it showed.** One query in 25 was of a class whose inputs had drifted. 16 of its 17 reconstructions lost it, and
nothing was withheld.

**The cause.** Live agreement was one average over all queries.

**The fix.** Each class or tag has an average of its own, over about 48 checks. Complete groups that are not sampled for
the overall average check their rarest member, which costs a decode and no inference. Reconstructions stop when a class
falls below three fifths of the floor. It is lower than the floor because some classes are always harder than others,
and a short window is noisy. A model with a class that is always that badly kept now loses its reconstructions at times.
Where parity is rare, a rare class is seldom checked, and its drift takes long to show.

**The test.** `a_rare_class_that_reconstructions_lose_stops_them` in `crates/core/tests/frontend/evidence.rs` failed
before. In a review's reproduction reconstructions were withheld before any of that class was served.

**The attack.** An independent attempt found that one class that was always hard [stopped the reconstructions of a thousand](460-a-hard-class-stopped-a-thousand.md).
On real processes the demo's model was never seen withheld in 7,000 checks, of mixed classes or of one class at a time.
