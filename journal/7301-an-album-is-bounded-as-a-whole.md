# 7301. An album is bounded as a whole

**The problem.** An album's photos were requests of their own, so it had none of a batch's guards ([7304](bugs/7304-albums-escaped-a-batchs-guards.md), [7305](bugs/7305-a-trial-missed-albums-and-early-refusals.md)).

**The first plan** was to make an album one batch for each model, with `allow_partial`. We did not build it, for three reasons.

- A batch sends no row until its last photo is decoded, so one slow photo would make all late. An album promises that it does not.
- For the same reason a batch decodes and then infers, where an album does both at once. Below, 64 WebPs take 280 ms as an album and over 400 as a batch.
- A batch holds all of its rows at once. 256 background photos for Lite2 would be `too_large`, though each can be answered.

**What we built.** Each photo still goes through `Edge::answer`, as a batch does. What bounds a batch is now asked once for the whole album, of the same code.

| Guard | Shared as |
|---|---|
| Memory | One `Footprint`. It reserves all outputs, and gives each photo its part. |
| Writing, and the margin for it | One `Writing`. The photos give replies, and the response is written once, on a worker if it is long. That deleted the album's own JSON for each photo, and its copy into the body. |
| A trial | One count, as the worst of its photos. |
| Turns at decoding | As many photos in a queue as it has threads. A batch does that with a buffered stream, and an album with `Turns`, which has a count for each queue so that a small photo does not wait for a large one. |

Decoded photos may hold half of what the request could still have. A photo takes that room before its turn at a queue. In the other order, one that needs a second decoding could wait for a turn whose holder waits for its room.

**Measured** with Lite2 in int8, one server of two lanes, and a frontend from before and after. They took requests in turn from one client, all on four cores of a busy machine. Times are medians in ms, with the 90th percentile after them.

| | Requests | Before | After |
|---|--:|--:|--:|
| One JPEG of 400 × 300 | 400 | 5.6 (8.0) | 5.6 (8.0) |
| One of 12 megapixels | 60 | 22.7 (28.8) | 24.0 (35.8) |
| An album of 4 JPEGs | 100 | 15.2 (28.6) | 15.7 (30.7) |
| Of 128 | 15 | 445 (595) | 495 (584) |
| Of 64 WebPs | 20 | 290 (362) | 278 (354) |
| A gRPC batch of 4 JPEGs | 100 | 18.5 (23.8) | 19.3 (24.3) |
| Of 128 | 15 | 420 (603) | 412 (573) |
| Of 64 WebPs | 12 | 403 (437) | 427 (528) |

Three earlier runs of each, in fleets of their own, varied by up to 70% for one build. So this shows no change of over about a tenth, and could not show a smaller one.

**Cost.** An album of about 18 photos or more, with 1,000 classes, is written on a worker. Its photos are then due sooner by that time and a timer's slack, as a batch's rows are.
