# 629. A server that gave up failed good inputs as it ended

**How it showed.** In [the record of a drill](740-the-promises-checked-again.md), two servers that were exiting over a hung inference failed ten other jobs. A good input was refused as `model_failed`.

**The cause.** An ordinary exit takes ONNX Runtime apart while other lanes still run. [705](705-a-server-crashed-as-it-stopped.md) had mended that only for a clean stop.

**The fix.** Both ways of ending go through one function, which skips the exit hooks. The drill was not run again.

**The test.** `test_a_server_that_ends_does_not_take_the_runtime_apart` in `tests/test_self_checks.py`. Its second case failed without the fix.

**The attack.** An independent attempt on 705 found the same fault, and wrote that test.

A second attempt ended servers under eight clients, three times by a hung operator and five times by [a flipped bit in the code](841-the-runtimes-code-was-outside-the-seal.md). No query was refused as `model_failed`, and no answer was wrong.

In a fourth trial of the hung operator, a server neither logged a hang nor exited. Thirty more trials showed why: the input was in quarantine after three lost servers, and never reached it.
