# Giving the frontend's state owners

*Its layout was replaced by [142](142-a-smaller-core.md).*

**Problem.** One `Frontend` had ten `impl` blocks in ten files, and eight of them reached into the list of links. We were about to
change when parity leaves, how servers are chosen and what the budget is, each of which touched most of those files.

## What changed (956f1fa)
`mod.rs` is now the only `impl Frontend`. It takes an event, asks its parts, and queues actions. The parts keep their fields private,
return what happened, and send nothing: `servers` (links, their health, the ring, routing), `tasks`, `groups`, `latency`, `budget`, `policy`.

## How we knew that nothing else changed
The simulator replays exactly, so we compared its whole JSON report before and after, on seed 7: `storm`, `night`, `rollout`, `overload`,
`frontend-faults` and `batches`, each under `auto`, `parm`, `hedge` and `resend`. All 24 were the same to the byte.

## What it cost
`mod.rs` has since grown to about a thousand lines, as the quarantine, the cross-check and receipts each brought their hooks. Its
`impl` blocks follow a query's path, so it reads in order, but it is the next file to divide.

## Three faults mended on the way
- **A client that had gone** had no event, so its jobs ran on. Now they are cancelled, unless its group needs the output for another.
- **A new fleet refused a first request of 64 rows.** With nothing measured, the frontend took inference to last half the deadline, and
  worked out a queue from that. Now it refuses nothing on a guess: the servers know their queues, and say no themselves.
- **A job on the only server asked to be turned away** after a short wait, as if there were another. It is now patient at the last one.
