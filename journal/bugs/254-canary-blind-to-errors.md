# 254. A canary was blind to requests that it turned away

**How it showed.** A version that took no photos, or lacked an output, failed every request as `bad_input`, and was promoted.

**The cause.** A trial counted only requests that reached the core, and `rollout start` compared only the input and the first output.

**The fix.** A request gets a `Ballot` as it is given its version, which counts a miss unless the request is answered. A version's record lists all that it
offers, and one that lacks any of it needs `--new-tensors`. If an older release wrote the record, the command reads the manifest, or warns that it cannot.
Bad requests and clients that hang up now count against both versions alike.

**The test.** `test_a_canary_that_turns_requests_away_rolls_back` and `test_a_version_must_take_and_give_all_that_the_old_one_did` in `tests/test_withdrawals.py`. Both fail on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** An independent attempt found that malformed requests now rolled back a sound canary, which journal 401 mends.
