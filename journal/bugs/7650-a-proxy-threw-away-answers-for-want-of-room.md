# 7650. A proxy threw away answers for want of room

**Found by** an independent test of the fix for [7303](7303-two-large-answers-shut-a-proxy.md), which caused it.

**How it showed.** With 24 callers of a backfill, frontends answered 126 batches and the callers got 28. And a frontend that was cut off in the middle of an answer of 32 MiB had the retry, and the next two calls, refused as `overloaded`.

**Cause.** Responses needed room under the same limit as bodies, which are admitted until that is full. And an unfinished response belonged to its link, so it kept its room until the link was dropped.

**Fix.** Responses have a memory of their own, of the same size and under the same rules. The two share the limit for the whole process. An unfinished response belongs to its call, and ends with that or with its link. If there is no room for two responses to one call, the later takes the earlier's, and the call waits for it.

| Not chosen, and not built | Why |
|---|---|
| A response may use its request's room | It does nothing for an answer that is larger than its request. |
| Responses may go on to seven eighths | The same, for answers of over 10 MiB. |
| Responses may overdraw the one memory | Slow uploads and one unread answer would shut the proxy to all again. |

**Test.** `test_a_proxy_that_is_full_of_bodies_keeps_the_answers_to_them`, and two in `proxy/src/incoming.rs`.

**Cost.** A proxy may hold twice its `--max-buffered-mb`: once in bodies, and once in responses.

**Left.** An answer is still dropped when other answers fill that memory, since a proxy cannot know a response's length beforehand. If the later of two responses is itself cut off, the earlier one's work is lost.

**A stream with a new token** (from reading) kept the memory that it had when it was opened. If no frontend had taken its token within 20 ms, that was the strangers' for its whole life. It now asks for each message. No test shows this one.
