# 318. Refusals came late beside compressed bodies, at the start, and in overload

**How it showed.** They were up to 0.2 s late beside compressed bodies, 0.7 s in a flood of photos and 1.8 s in overload. A frontend that
was starting took connections 50 ms before it read them.

**The cause.** A compressed body hid its `timeout`, so it waited for up to the read timeout. The ports were opened first of all. In
overload, requests come faster than one thread can refuse them.

**The fix.** **In part.** The first 2 KiB of a compressed body are read for a `timeout`. With none there, the body waits behind others for
three quarters of the default deadline at most, so a patient request that names its `timeout` last may now be refused by a busy frontend. A
frontend reserves its ports first, and listens once it is about to read. [So does a proxy now](563-a-proxy-listened-too-soon.md). For overload see [561](561-refusals-at-sight.md), and for
floods of photos [562](562-finished-work-starved.md).

**The test.** The first two tests in `tests/test_late_refusals.py` failed without the fix. In the review's check of compressed bodies, on a
busy machine, late refusals fell from 4,642 to 59. `test_an_overloaded_frontend_refuses_in_time` is expected to fail.

**Streams in overload.** [The other fixes](315-short-pauses.md) made each message a little dearer. At 90,000 a second on one core, where nearly all of the CPU goes to refusals, answers fell from between 7,500 and
17,000 in a run to under 3,000. So a stream's message is now shed before it is parsed, which brought them to 19,000 and 21,000. The metrics count such a message as one query of no model.

**The attack.** An independent attempt only read this fix. Its expected failure no longer depends on the sender's speed (493).
