# 480. The audit was laxer than the promises

**How it showed.** A review's outside checker broke eleven promises at `8b21706`, where the audit broke one. The audit passed answers that were given long after
their deadline on waking, five seconds of wrong answers after a flipped bit, and answers from a version that had been rolled back. It never pipelined or compressed a request.

**The cause.** It took a freeze off the time of every response, answers included. It accepted any version that had been live since the frontend started. The rest followed limits that the guides then admitted.

**The fix.** A freeze now excuses only a refusal, and one write that it may have caught after the look at the clock (`nothing stale`). A version may answer for 5 s after it has gone, counted from when its
frontend or every server could hear of that, and a new scene cuts a frontend off through a rollback (`withdrawn`). The drill of a flipped bit also computes its reconstructions again, and wants a response
to every query. A new client pipelines and compresses. The [96 numbered promises](../../audit/numbered.md) are now kept in the project.

One check had become wrong. The drill `frozen_streams` wanted `deadline` for every message, and on a busy machine 3 of 30 got `overloaded`. That is now
[the documented refusal](../../docs/api.md#after-a-pause) of a message whose age cannot be known. The drill accepts that one by its words, and no other `overloaded`. It still fails on any answer, and if none says `deadline`.

**The test.** `tests/test_audit.py` plants a breach of each new check in a real record, and shows that the two excuses hold. A small, timed audit of `8b21706`, with many freezes, drains and the new scene,
now fails: 12 times on `nothing stale`, 142 on `withdrawn`, 564 on `in time` and 3 on `one response`.
