# 307. Inputs could be made to collide

**How it showed.** One tenant crafted a harmful input with the hash of another's photo, which was then refused as
`quarantined`.

**The cause.** Inputs were told apart by 63 bits of XXH3, whose collisions take no search.

**The fix.** They are told apart by 127 bits of BLAKE3, keyed by the bundle's digest. With 63, a search could have
paired a harmful input with a good one, whose answers would clear it. The hash is slower, on the thread that dispatches.
Frontends of earlier builds do not share strikes with these, so during an upgrade each kind learns for itself.

**The test.** `inputs_that_are_made_to_collide_in_a_fast_hash_are_told_apart` in `crates/bundle/src/likeness.rs` failed
before. In a review's reproduction the photo was answered.

**The attack.** On a real secured fleet, one tenant had an input quarantined. Another then sent 1,016 good ones that differed from it in one byte or two, or were crafted to collide with it in XXH3. All were answered exactly, and the harmful one stayed in quarantine.
