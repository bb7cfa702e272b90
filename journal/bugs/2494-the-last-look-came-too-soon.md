# The last look at the clock came too soon

**Found by** the measurement in [1264](../1264-how-late-the-unavoidable-is.md).

**Cause.** Between the look and the write, an answer was counted and its head was encoded. HTTP/2 also read up to 64 KiB of new calls there.

**Fix.** Plain HTTP/1 looks just before the system call, and TLS just before it encrypts. Counting follows the write. HTTP/2 writes before it reads.

| Plain HTTP/1, a development build, one run of 1,000 pauses each | Late answers |
|---|--:|
| Before | 4 of 34,052 |
| **The look before the call** | 0 of 34,685 |
| The call as the last instruction of a restartable sequence (`rseq`) | 0 of 34,058 |

The last makes the kernel send the thread back to the clock after any interruption. It showed no gain, needs assembly for each processor, and covers neither TLS, HTTP/2, a pause inside the kernel nor one of the whole machine. So it was undone. The code of each try is in the commit "Try ways to refuse in time, behind temporary switches".

**Tests.** `a_pause_while_an_answer_is_counted_does_not_make_it_late` was an expected failure. `test_a_pause_as_the_write_begins_makes_no_answer_late` is one, and stops the thread as it enters the call.

**Cost.** One more poll of an HTTP/2 connection that has calls open. Neither that nor the gain for HTTP/2 was measured.
