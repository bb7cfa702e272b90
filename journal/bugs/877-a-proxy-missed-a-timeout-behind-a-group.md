# 877. A proxy missed a `timeout` behind a group, or hundreds of numbers

**How it showed.** As in [821](821-a-timeout-behind-an-unknown-field.md), a proxy refused a patient gRPC request at the default deadline. It began with an unknown proto2 group, or with 5,000 unknown numbers.

**The cause.** The quick look stops at a group and after 256 fields. A frontend skipped groups, and counted only fields that have a length.

**The fix.** A frontend refuses what the quick look cannot get through, as `bad_input`. The protocol is proto3, which has no groups.

**The test.** Both cases of `test_a_frontend_takes_no_message_whose_timeout_a_proxy_would_miss` in `tests/test_late_refusals.py` failed without the fix.

**The attack.** A real frontend and a proxy answered messages with 250 unknown numbers, 100 unknown strings or unknown fields of a fixed size, before or behind the known ones. With 300 they refused. The tests of tritonclient, perf_analyzer and the Python client pass.
