# 584. A proxy did not count its own refusals

**How it showed.** Four answers that waited in a stream were refused as late by a proxy, and no metric anywhere showed it (492).

**The cause.** The frontend had answered in time, and rightly said so. It cannot know what becomes of an answer, any more than across a slow network. But the proxy counted only requests.

**The fix.** `tailcut_proxy_refusals_total{reason}` counts what a proxy fails itself, its last look included. The guides say what each count means.

**The test.** `test_a_proxy_counts_the_answers_that_it_refuses_as_late` in `tests/test_late_answers.py`, seen to fail.

**The attack.** An independent attempt read this fix and ran its test. It tried no other way.
