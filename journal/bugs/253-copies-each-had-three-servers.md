# 253. Copies of a harmful input each had three servers

**How it showed.** One request with 16 copies of a harmful input ended 16 of 16 servers. With a 500 ms model, one copy a
second ended 7.

**The cause.** The limit was for each query, and the input was held against nothing until its first strike.

**The fix.** A job counts against its input from when it is sent, and an input with no answer may have three, or four
with a parity query. Other queries of it wait, and the first exact output answers those with the same bytes. An input
that was answered in the last 10 s is not limited, so popular inputs are run as often as before. Frontends also share
jobs that are 300 ms later than usual, in a new field of their lists, and heed those for 10 s at most. Copies that reach
several frontends at the same moment still have three servers at each. Only a word between frontends before each first
job could prevent that, and they share neither servers nor a path that fast.

**The test.** `crates/core/tests/frontend/copies.rs`. Its tests of one request and of a slow model failed before, and
its last shows what is left, and is expected to fail. A test that asked for two copies to be sent after a quarantine now
asks for one to be sent and both to be answered. A review's two reproductions now lose 3 of 16 servers and 3 of 12.

**The attack.** An independent attempt found that copies [showed what another tenant had sent](462-copies-showed-what-others-had-sent.md). In the core's
harness, copies did not cross versions, and a popular input was always answered in time. An input that turns harmful
just after an answer ended 16 of 16 servers in its 10 s of trust. That is [mended but for a burst](542-an-input-that-turned-harmful.md), and [a limit for all frontends was tried](544-copies-at-several-frontends.md).
The changed test of two copies after a wait is stricter than it was: one server is risked, and both must be answered.
