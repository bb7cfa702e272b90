# 1031. An old acquittal ended a new charge

**How it showed.** An independent reader of [1016](1016-a-charge-was-lost-for-want-of-room.md) found it, in the core's harness. A frontend acquitted a server on one input, while another charge kept it out.
A second frontend outvoted it on that input again, and stopped. When the first one's link was lost, it sent its old acquittal again, and the server was let back while it was still wrong.
The same reader saw that only the last of several acquittals was sent again.

**The cause.** A frontend takes an acquittal as heard only once the server says that nothing keeps it out, which can be hours later. Until then it repeated it on every new link, with no new look.

**The fix.** It keeps the verdict for as long as it may have to repeat it. The server runs the input on the new link, and is told again only if it is right there. Each of its acquittals is treated so.

The cost is one job for each such verdict and new link. If the frontend has dropped the verdict or the version by then, it says nothing, and the server has to [appeal](906-lost-verdicts-drained-a-fleet.md).
In 215 of the seeded runs of [1030](1030-an-acquittal-outlasted-its-majority.md), refusals were as before, and sound servers were out a little less.

**The test.** Both tests in `crates/core/tests/frontend/acquittals.rs` failed before.

**The attack.** An independent check read the change, and saw no way round it.
