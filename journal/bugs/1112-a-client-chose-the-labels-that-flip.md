# 1112. A client chose the labels that flip

**How it showed.** An independent check found it while attacking [1094](1094-an-honest-engine-was-put-out-for-its-labels.md). One client sent 20 ordinary images whose top five an honest FP16 engine changes. The version left service for everybody, despite `--tolerance`.

**The cause.** A label counted against a backend once most of the latest answers had one, and a client can choose those answers.

**The fix.** Beside floats that `--tolerance` allows, labels only keep a backend on probation, where the reference's output leaves in their place. The cost is that an old file then runs at the CPU's speed, with a warning, and is not taken out.

**The test.** `test_a_client_that_chooses_flipped_labels_takes_no_tolerated_engine_out` in `tests/test_wrong_labels.py` failed without the fix.
Four cases there waited for such an old file to leave service, which was the bug. They now wait for the warning, and three also check that none of 1,100 answers is wrong.

**The attack.** With every id changed, an independent check got no wrong answer. With nine in ten, a run of the tenth ended the probation ([1115](1115-an-old-file-got-off-probation.md)).
