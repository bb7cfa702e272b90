# 7403. A backfill held up live queries in the network

**Found by** an independent test of the clients at db498c4a, where small background photos from the Python client shared the live queries' connection.

**How it showed.** With [one link](../4051-one-link.md) to each frontend, photos of any size did it. Through a relay of 100 Mbit/s with 64 background photos under way, 160 live photos of 160 missed 150 ms.

**Cause.** A live query overtakes only what the proxy has not yet written. `TCP_NOTSENT_LOWAT` bounds our own kernel's share, but a relay, a sidecar or a deep router takes megabytes more, and TCP cannot see into them.

**Fix.** The proxy puts a mark after every 32 KiB of requests that have over a second left, and the frontend echoes it on reading. A window of such bytes grows while marks come back within 5 ms of the quickest, and shrinks otherwise. Live requests are neither counted nor held. All 160 are now answered, beside a backfill that fills most of the link.

| Not chosen | Why |
|---|---|
| A connection for background work again | It would not share a relay's buffer, but still a router's. It also brings back what 4051 removed. |
| Fewer background calls at once in the Python client | Other callers would keep the bug, and no number suits both a slow link and a fast one. |
| A fixed window | 64 KiB is 13 Mbit/s over 40 ms. |

**Test.** `test_a_backfill_leaves_little_ahead_of_a_live_query_in_a_deep_buffer`, and `patient_bytes_fill_any_way_and_leave_a_short_queue_even_as_it_changes`, on a made-up clock from 100 Mbit/s to 10 Gbit/s.

**Cost.** Two frames of 17 bytes for each 32 KiB of patient requests. A new link starts with 64 KiB for each round trip, and grows by half in each. The relay's protocol has two more frames, which the header `tailcut-marks` agrees to, so 0.6 works with it.

**Left.** If either end is of 0.6, there is no pace. Nor is there for large answers on their way back.
