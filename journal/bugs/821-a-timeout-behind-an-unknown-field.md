# 821. A proxy missed a `timeout` behind an unknown field

**How it showed.** A gRPC request allowed a minute, and began with a number in a field that we do not know. A frontend skips such a field, but a proxy refused the request at the default deadline.

**The cause.** The quick look at a message stopped at the first field that has no length.

**The fix.** It skips numbers too.

**The test.** `test_a_proxy_finds_a_timeout_behind_a_field_that_it_does_not_know` in `tests/test_late_refusals.py` failed without the fix.

**The attack.** A group, or hundreds of numbers, [still hid it](877-a-proxy-missed-a-timeout-behind-a-group.md).
