# 1302. The audit's one mistake

In [1150](bugs/1150-the-promises-checked-a-fourth-time.md) a request with too many rows waited 3.4 s at a frozen frontend, and was refused as `deadline`. The audit wanted `too_large`.
Both are true, and the documents promise that a frontend which wakes does no work for a request that has run out of time. Its rows can be counted only by parsing a large body, which is such work.

To make the frontend parse first would bring back the late refusals that triage ended. So the audit was wrong, and it is replaced by this check:
- A request with a bad token has no excuse. We first excused only flaws that take decoding to find. An independent check showed that amid a backlog 20 kinds are refused at sight, as at `7f21f53`, and proposed this rule.
- The excuse now needs a freeze that really used up the deadline. Any freeze did before, however short.
- A new request has too many rows and a minute's `timeout`. It has no excuse, so a frontend that never counted rows after a freeze would still fail.

[A second check](README.md#real-photos-and-real-models) (1420) found this looser than before in one way: only the flaws that take decoding have a patient twin. The others still need one.

`tests/test_audit.py` plants a breach of each of the three, and the one case that is excused.

The audit also gave release 0.2 a second's grace, and sent it no packed requests. The previous release is now `7f21f53`, which gets no such allowance.
