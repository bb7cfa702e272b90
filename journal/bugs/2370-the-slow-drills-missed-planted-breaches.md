# The drills with a slow model missed planted breaches

**Found by** an independent check of the audit at 5a5d83cb.

**How it showed.** Of 17 breaches planted in a sound record, `late_binding`, `background_work` and `two_models` missed seven: an answer that named another version or model, one of an unknown kind, a group of another version, a group with two members lost, a good input in quarantine, and a scene with no reconstruction to check. Nor did they look for a server that had ended by itself.

**Cause.** No test had shown that these drills' checks can fail. They compared only an answer's digest and id, and read a group's line only for its members.

**Fix.** Each of those is now a breach. The other drills that compute reconstructions again gain the two checks of a group. The scenes are unchanged.

**Test.** `test_a_breach_would_fail_a_drill_with_a_slow_model` plants 18 breaches. It starts no process and reads no clock.

**Cost.** None to the product, and a few seconds of `make test`.

**What they still miss.** Release 0.4 passes all three, though it has known bugs in late binding. With `--policy plain`, over 98% of queries with the default deadline are still answered, so the limit of nine in ten does not show that stalls are covered. That policy fails them because it rebuilds nothing.
