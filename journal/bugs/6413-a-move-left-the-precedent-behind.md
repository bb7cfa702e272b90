# 6413. A move left the precedent's second copy behind

**Found by** an independent test of [6402](6402-a-lost-precedent-moved-the-scores.md).

**How it showed.** A version was deployed again to another bundle store. After a wipe of etcd, a newer server set another precedent, and scores moved by 0.0056.

**Cause.** `deploy` took the known answers along, and not the precedent. Servers write the copy only when they learn a precedent, and wrote it where their load had begun.

**Fix.** A deploy of a stored version writes the second copy before it records the place. It takes the store's precedent, or else the old place's copy. Servers write to the place that the version has now.

**Test.** `test_the_second_copy_of_a_precedent_moves_with_its_bundle`. The servers' part has no test of its own.

**Cost.** Such a deploy reads the store once more.

**Left.** A first precedent that is set between a deploy's upload and its record may be copied to the old place only, until `sync` or the next load.
