# 323. A stream ended when one message found no memory

**How it showed.** By reading: the stream's other requests went with it. A proxy's refusal of a compressed message had no `id`. And one
photo in 2,000 was once answered late in a flood.

**The cause.** The reader had one way to fail, which ended the stream. It did not look into compressed messages. Nothing looked at the clock
as an answer was written.

**The fix.** A message that finds no room is skipped as it comes, and refused under its `id`. The stream still ended if over 16 KiB of later
messages had been read and found no room either, until [1100](1100-long-messages-ended-a-stream.md). See also [313](313-a-streams-late-answers.md) and
[311](311-a-partial-batch-after-a-freeze.md).

**The test.** `test_a_message_that_finds_no_memory_costs_its_stream_no_other` failed without the fix. The review's flood of photos showed no
late answer.

**The attack.** On real processes, 200 messages of which a fifth could never fit each got one response, at a frontend and at a proxy, and the stream ended well.
