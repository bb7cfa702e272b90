# 112. Upgrading tailcut itself

**The problem.** Release 0.1 (`bc3ff6e`) hangs up on any greeting but its own. With the wire's version
raised, each new server still reported ready and `status` showed 5/5, so a rolling update went on until
the last swap, which was a total outage. There were two faults: releases could not talk, and a server that
nobody could talk to did not know it.

## Agreeing on a version with a peer that cannot

0.1 sends `tailcut` and the byte 2 at once, from both ends, and ends the link on another byte or an unknown
frame. It cannot be changed. Only the first of these was built; the others fell on paper.

| | |
|---|---|
| **The server greets as 0.1 does, and then makes an offer shaped like a heartbeat.** The frontend waits for that, and greets with its choice. | An old frontend ignores the heartbeat. An old server's first frame is no offer, which tells a new frontend all that it needs. Each link has one version before its first message. It costs a round trip when a link opens. |
| Dial with the newest, and dial again on a refusal | Every old server logs a warning for every link, and the frontend must remember a version for each address, and know when to forget it. |
| Read the version from the store | Wrong when a server is replaced while etcd is down, and the store would be on a query's path. |
| Start on version 2, and switch when both have said so | Jobs would be under way across the switch, and the core could not know what a link understands. |

A field that a version lacks is left out, and decodes to what that release did without it. A message that
it lacks is not sent. `crates/wire/tests/versions.rs` has version 2's bytes, written out by hand.

## Ready

A check of versions would have caught this one cause. A wrong `--advertise`, a certificate from another
authority and a network policy all look the same from inside a server, so readiness asks for evidence
instead: some frontend has completed a greeting, or no frontend is registered. That is remembered for good,
or an outage of the frontends would mark every server unready too. It cannot see a server that only some
frontends reach. The ready line on stdout does not wait for it.

The first version polled for the greeting every 50 ms, so a frontend could be ready, through a server that
still said it was not. A test caught that, and `/ready` now reads the fact itself.

## Measured

```sh
make build previous .venv/test.installed
PYTHONPATH=harness .venv/bin/python benchmarks/upgrade.py --seeds 9963 19228 718 2256 436 23826
```

At `8a95042`, on a quiet machine with 32 cores: ten servers and two frontends on etcd, 1,600 queries a second
(Kestrel's load), an injected 32 ms, and a deadline of 60 ms. Each roll stops every node with SIGTERM and starts
it again, a second apart. [The raw rows.](data/112-upgrade.jsonl)

| Roll | Queries, over six seeds | Missed | Reconstructed |
|---|---|---|---|
| A restart of 0.1 | 170,231 | 0 | 1 |
| The upgrade | 174,678 | 0 | 0 |
| A restart of 0.2 | 174,840 | 0 | 0 |
| The way back | 170,407 | 0 | 0 |

Every exact answer matched the model, and no link was cut. No server stalled in these runs, and the client was
ours, which moves on from a frontend that is down. So they hardly needed parity. The test makes up for that: it
rolls with `--policy=parm`, which sends parity for every group and would never recover a lost job.

**Not solved.** 0.1 cannot load a bundle of format 2. `deploy` and `status` say so.
