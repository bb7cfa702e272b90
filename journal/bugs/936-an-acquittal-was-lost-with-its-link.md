# 936. An acquittal was lost with its link

**How it showed.** In the core's harness, a frontend acquitted a mended server, and their link was lost before the server had answered. It was never told again, so it would have stayed out at every frontend until it was restarted.

**The cause.** The frontend forgot an acquittal as soon as it had sent it.

**The fix.** It keeps the link, and remembers the acquittal, until the server offers that version with no word against itself. If the link is lost first, it tells the server again on the next one.
One that is lost together with its frontend is made good by [an appeal](906-lost-verdicts-drained-a-fleet.md). That takes two other servers in service, so the frontend still tells it again.

**The test.** `an_acquittal_is_sent_again_until_its_server_has_heard_it` in `crates/core/tests/frontend/confessions.rs` failed before. It was not tried on real processes.
