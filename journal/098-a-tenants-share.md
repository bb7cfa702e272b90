# A tenant's share

*This entry's `benchmarks/flood.py` is in commit `bdabc1f`.*

**Problem.** A full fleet refuses whoever comes next, so one tenant's flood got everyone refused.

## What a share is a share of

| | |
|---|---|
| Queries a second | The operator must convert from servers, again for every model and every change of the fleet. A slower model breaks it. |
| Fair queueing at the servers | Right in principle, but a server has room for about one queued job a lane before the deadline, so there is little to reorder. Servers would also have to learn of tenants. |
| **Unanswered queries, against the fleet's lanes** | Kept. It follows the model's speed and the fleet's size by itself, acts on the very first burst, and costs a tenant with no share one lookup. |

Only the last was built. Each frontend takes the fleet's lanes, divided by the number of frontends, so they need agree on nothing.

A bare limit would refuse a batch in an idle fleet. So a tenant may borrow while under half of all lanes are in use. We stop
at half because redundancy is shed as lanes fill, and the others would then lose their cover to a flood that is only on loan.
We did not try other values. The same share bounds the tenant's bodies, or a flood of photos would fill `--max-buffered-mb`
before any reached the dispatcher.

## Measured

`PYTHONPATH=harness .venv/bin/python benchmarks/flood.py`: real processes, with an injected 32 ms, a deadline of 60 ms and room for
1,250 queries a second. Bo sends 300 a second and Ann 3,000. These are three runs of 8 s, on three cores of a busy machine.

| | Bo missed | Ann had answered, a second |
|---|--:|--:|
| Bo alone | 0, 0, 0 | |
| With Ann, no share | 14.1%, 18.9%, 19.8% | 988, 958, 999 |
| With `--tenant-share ann=0.25` | 0, 0, 0 | 280, 274, 275 |

The price is that over half of the fleet answers no query while Ann is refused. Give her more if the others need less.

## What it does not do

It reserves nothing: two tenants with 0.5 each can fill the fleet. A tenant that sends to few frontends gets only their parts. Reading and
refusing a flood still takes the frontend's core.
