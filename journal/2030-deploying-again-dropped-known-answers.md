# Deploying again dropped known answers

**Found by** an independent test of the recorded limits at `5ad347da`. After a second `deploy --no-known-answers`, a faulty server that had been refused gave 97 wrong answers of 97.

**Cause.** `deploy` replaced the version's whole entry, so having no answers overwrote having some.

**Fix.** A deploy that records none keeps the entry's. Keeping only their name was the first attempt, but with another `--bundle-store` it would name a file that is not there. So the file is copied, and `deploy` fails if neither place has it.

**Test.** `test_deploying_again_without_recording_keeps_them`. **Cost.** One small read, in such a deploy only.
