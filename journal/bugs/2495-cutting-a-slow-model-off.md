# Cutting a slow model off for a quick one

**Found by** the outside check with real models. With several models and no `timeout`, a quick one's answer leaves after its own default deadline.

**What we built.** Once a model had answered, the response left by its deadline, and slower models were refused with advice to give a `timeout`. It is in the commit "Keep slow readers' responses, and hold each answer to its own deadline".

**Why it was undone.** An independent test asked an idle fleet for one model with 60 ms and one with 2 s. The slow one was refused 15 times of 15, under status 200, where release 0.4 answers both every time. So a program that follows the manual would lose one model's results for good on upgrading, and no retry would help.

One response cannot both leave by the shorter deadline and give the other model its own. We keep the promise that protects the answer.

**Test.** `test_a_hasty_models_outcome_does_not_wait_for_a_patient_ones` is still expected to fail.
