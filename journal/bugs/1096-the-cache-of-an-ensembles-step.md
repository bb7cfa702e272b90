# 1096. The cache of an ensemble's step answered the probes

**How it showed.** An independent check found it while attacking [1076](1076-a-cache-answered-the-probes.md). Each name in a Triton was an ensemble of one cached step. The parity step was given another version's file, and rebuilt 645 answers in 30 s.

**The cause.** The server looked for a cache in the statistics of the name that it calls, and an ensemble's leave out the lookups of its steps.

**The fix.** When a server first checks a Triton, and after any check that failed, it reads the configuration of an ensemble's steps, and of theirs. It refuses one that has its cache on.

It still reads only the ensemble's own count, so a step that is loaded again is found by the next check and not at once, as in any backend that hides its loads. A cache that is turned on in such a load is not seen.

**The test.** `test_so_is_an_ensemble_whose_step_has_a_cache` in `tests/test_backends.py` failed before.

**The attack.** An independent check found that a step with its cache flag on is refused even where Triton has no cache. We keep that, since the configuration does not show it, and the error names the cure.
