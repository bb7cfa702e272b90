# 246. Checks allowed more than the promise

**How it showed.** By reading. A backend, or a model on several threads, could be off by 0.001 of its largest score, which is often a hundred times the promised 1e-4. A panic ended the checks silently. An output that was kept for collection outlived its version's withdrawal, and no check ever saw one.

**The cause.** The default tolerance was only a share, and nothing watched the examiner's thread.

**The fix.** Without `--tolerance`, each score must be within 1e-4. A backend that is further off now fails to load, with an error that names the flag. A masked class no longer sets the scale of a comparison.
A panic of the examiner, a worker or the watchdog ends the process. Kept outputs go when their version leaves service, and a server's own comparisons take in every query, whoever fetches the output.

**The test.** `test_a_backend_is_held_to_the_promised_gap` in `tests/test_wrong_backends.py` failed without the fix. `a_version_that_leaves_service_takes_its_kept_outputs_with_it` and `a_masked_class_hides_no_difference` were written after theirs. We know of no way to make the examiner panic, so only the guard itself is tested.

**The attack.** An independent attempt saw both Rust tests fail with their fixes taken out. It added `a_panic_in_a_check_ends_the_process`, which fails without the guard, and `collected_outputs_are_spot_checked`, which failed until [that was mended](541-collected-outputs-were-never-compared.md).
