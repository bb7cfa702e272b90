# Counting retries, kinds of upload and slowed models

Three choices in the workload's format decide what a figure means. None was settled by measuring.

## A retry has a whole deadline

A client that retries sends the same request again, with the same `timeout`. That is what makes a storm: the fleet cannot
tell that the photo is old.

| A photo is answered if | |
|---|---|
| An answer comes within the deadline of its first attempt | Most answers to retries would count as late, though the fleet kept every promise. A fleet at full use would look idle. |
| Its last attempt is answered within its own deadline | Chosen. It shows how much of the capacity did useful work. |

The second flatters `missed`, so the summary has `first_try_missed` beside it. Each attempt has its own id, and the checker
holds each to every promise. A retry has the bytes of its first attempt, as a real one does.

A client does not retry a request that is merely slow. To do so it would have to abandon it, and the checker could then no longer
tell that a frontend had dropped it.

## Kinds and tenants are both streams

A kind of upload has its own files and deadline. A tenant has its own token and rate. Both need their own results, so they are one
table, `[[traffic.streams]]`, and each has a Poisson process of its own.

Drawing a kind for each arrival would have let an album mix kinds. But it could not say that a fifth of uploads suddenly become
HEICs, or that one tenant floods while another does not. So an album is all of one stream.

## A real model is slowed by a neighbour

`slow` multiplied the injected delay, so it did nothing to a real model. The server could have held each output for a multiple
of the time that it took. But a freeze during an inference would be multiplied too, the cores would stay free for other jobs, and an
outside system would need the same code.

So `slow` becomes the neighbour that `starve` already had, on each of the node's cores. A busy loop that was due 60% of its core got
60.8% beside the neighbour, and 61.3% under a quota.
