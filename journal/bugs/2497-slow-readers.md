# Slow readers

**Found by** the checks of [2111](2111-slow-readers-a-full-network-and-a-silent-close.md), and independent tests of the clients at e63038ca and of this fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A client that read nothing for 10 s lost its responses | A fixed time | It is cut off only if others ask for memory or calls of which over a quarter is held, if places are few, or after ten minutes | `test_a_client_that_stops_reading_for_long_loses_no_response`, `test_nor_does_a_stream` |
| A stream that lagged by 8 s took a frontend to 3.2 GiB, and kept its tenant's room for decoding | While it waited to send, its requests were not polled, so their outputs went uncounted | They go on, and only reading stops. It now takes 141 MiB | `test_a_streams_requests_go_on_while_its_client_does_not_read` |
| A steady slow reader got a fifth of another tenant's large photos refused | 256 responses could wait, whatever their size | A stream stops reading at a fifth of the memory. None of 332 photos is refused now | `unread_responses_take_a_part_of_the_memory_until_their_client_seems_only_to_write` |
| Stalled streams kept the memory for good beside a health check | Progress was judged for the whole connection | Each is reset after 20 s of standing still, in a shortage | `test_so_does_a_stream_though_its_connection_has_other_calls` |

The script for the room for decoding could not tell on our busy machine, since its control had refusals too. At under half of its rate, none of 15 photos was refused beside the slow reader. We did not run the old build at that rate.

**What failed.** The bound on bytes hung a client that writes all of its requests before it reads. It is now lifted once nothing has been taken for half a second.

**Cost.** That client loses the half second. One that writes too much for that too waits ten minutes for its error, where it waited 20 s. Others can be refused for a quarter of the read timeout before an old stall's memory is freed.

**What is left.** Memory is bounded, so `test_a_client_whose_memory_is_needed_still_gets_its_response` is expected to fail. By the code, an unread unary response on a lively connection is still kept.
