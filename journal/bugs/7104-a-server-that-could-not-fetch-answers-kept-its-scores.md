# 7104. A server that could not fetch new known answers kept the old scores

**Found by** an independent test of the operator's tools at ed0c19fc.

**How it showed.** After `record-answers`, the one server that had the new scores stopped, and exact answers went back to the old ones.

**Cause.** A server dropped its copy only once it had the new answers to compare it with. It had heard of the order, so the command took it for done.

**Fix.** A server holds its copy back if that fetch fails or takes over 4 s, until a load has ended.

**Test.** `a_loaded_copy_is_held_back_while_its_new_known_answers_cannot_be_fetched`.

**Cost.** If servers lose the bundle store just after the command has written to it, the version is refused until they have it back, even if no score changes.
