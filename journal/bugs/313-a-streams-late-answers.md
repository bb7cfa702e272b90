# 313. A stream answered late if a message had no id, or was compressed

**How it showed.** Such a message's answer waited behind a more patient request, and left as a success 1.6 s late.

**The cause.** Responses with no `id` keep their order, a compressed message's `id` was not seen, and nothing looked at the clock after the
wait.

**The fix.** Each response is [held to its deadline](311-a-partial-batch-after-a-freeze.md) as it leaves the stream. The first 2 KiB of a
compressed message are decompressed on the serving thread, for its `id`. The refusal of a message with no `id` still waits for those before
it.

**The test.** `test_an_answer_that_waited_behind_another_in_a_stream_is_refused` and
`test_a_compressed_message_with_an_id_waits_for_no_other` failed without the fix, at a frontend and at a proxy. The review's reproduction
shows no late answer.

**The attack.** An independent attempt sent pipelined HTTP, gRPC calls and streams over TLS through freezes of 4 ms to 2.3 s, on busy cores. About 13,000 requests got one response each, and no connection broke. It did not measure lateness. An answer that the last look refused was counted as answered (492). A second, on real processes, did measure it (320), and found no late answer to a message with an `id`.
