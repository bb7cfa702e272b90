# Compressed bodies that hide their timeout

**Found by** the checks of [2105](2105-compressed-requests-were-refused-early.md). The code of each try is in the commit "Try ways to refuse in time, behind temporary switches".

**Cause.** Any compressed body with no `timeout` in its first 2 KiB was held to a guess, and each waited for a thread.

**Fix.** A body of up to 4 KiB that holds up to 16 is decompressed at once. One in the binary format whose JSON ends in those 2 KiB can hide nothing, so it has its model's default. We kept the bound low since [empty blocks are slow](822-bodies-that-unpack-to-nothing.md).

**Test.** `test_a_small_compressed_body_needs_no_other_thread`. The rule for the binary format has none.

**Cost.** The serving thread does that work, more than once for a request that waits. It was not timed.

**What failed.** For larger JSON we built two rules. For 4 s, 48 clients sent 800 kB with 60 ms to one decoding thread, and one sent four with 20 s. Each is one run.

| | Hasty answered | Hasty refused late | Patient answered | A lone patient one of 3 MB |
|---|--:|--:|--:|---|
| The guess, which stays | 673 | 424 | 2 | Answered |
| Never refuse one unread | 14 | 1,037 | 4 | Answered |
| Refuse any over 1 MiB that shows no `timeout` | 662 | 249 | 1 | `bad_input` |

The second loses nearly every answer. The third refuses a photo's tensor as tritonclient writes it in JSON, and still leaves both faults.
