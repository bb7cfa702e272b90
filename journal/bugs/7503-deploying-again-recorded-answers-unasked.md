# 7503. Deploying a version again gave it known answers, and other scores

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** Release 0.6 deployed a model with `--no-known-answers`. A second `deploy` without that flag, to move its bundle store, moved exact scores by up to 0.029, and took the version off every server of 0.6.

**Cause.** `deploy` kept a stored version's arithmetic only if that had answers.

**Fix.** Having none is kept too, and a note names `record-answers`.

**Test.** `test_deploying_a_version_without_answers_again_keeps_its_scores`.

**Cost.** A second `deploy` no longer adds known answers. `test_a_running_server_caches_those_that_come_later` now has `record-answers` do that, with the same checks.
