# 308. A relay held a half-sent frame for ten minutes

**How it showed.** By reading: a stranger's relay could keep 256 KiB for that long. A proxy reads bodies before any token is checked, and a
tenant can push others' outputs out of a server.

**The cause.** The wait for a frame's head had only the idle timeout. A proxy has no tokens, and a server does not know whose outputs it
keeps.

**The fix.** **In part.** A head that has begun must end within the read timeout, and a long one's buffer is given back. The other two were
left, as each needs a change of protocol.

**The test.** `test_a_relay_that_stalls_within_a_frame_is_closed` failed without the fix.
`test_a_proxy_refuses_a_stranger_before_it_reads_the_body` and `a_flood_of_outputs_leaves_another_tenants_in_place` were expected to fail.

The kept outputs [were mended later](545-a-flood-pushed-out-kept-outputs.md), and so was [the proxy](583-a-proxy-read-a-strangers-body.md).

**The attack.** An independent attempt only ran this fix's tests on busy cores.
