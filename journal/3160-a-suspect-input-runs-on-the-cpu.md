# 3160. A suspect input runs on the CPU

**The problem.** Blame for a backend's crash had the most bugs of any mechanism: 87 in this journal, 34 of them in release 0.5, and three rows among the known issues. A backend dies with many jobs in it, and nobody can tell which was at fault. The penalty for a wrong guess was a refusal, so every finding added a rule to make the guess better:

- four grades of blame and two lengths of quarantine ([1640](1640-quarantine-on-reports.md));
- controls, each sent alone, and 64 probes after an error ([2230](bugs/2230-an-error-counts-only-beside-a-control.md));
- excuses for inputs that had just been answered ([2602](bugs/2602-a-pause-quarantined-good-inputs.md));
- tenants that were confined to a part of the fleet ([461](bugs/461-an-ordinary-fault-starved-a-tenant.md)).

[2431](bugs/2431-a-crashed-backend-was-an-outage.md) ended on why that could not work. An input may harm four backends at most, so after three or four failures it must be refused, and one that met those by chance looks the same. The same entry had the way out, and turned it down: "We did not let the CPU answer a quarantined input."

**The decision.** Make the wrong guess free. By default a server's CPU computes every answer anyway, to compare it. So a server finishes a failed job on its CPU and flags it, and one flag keeps that input off every backend for five minutes. Only a worker's crash, which names its input, leads to a quarantine.

## What it gave

Six real Tritons with a supervisor, two frontends, 80 queries a second with a 300 ms deadline, on four cores of a busy machine. One input that kills Triton was sent once a second for 20 s. One run each.

| | Tritons that it crashed | Its 20 queries | The 1,600 good ones |
|---|--:|---|---|
| Release 0.5 | 4 | All `quarantined` | All exact |
| Now | 1 | All exact | All exact |
| Now, with `--backend-sampling` | 4 | All exact | All exact |

In each, a request of 64 harmful rows crashed five of the six, and no exact answer was wrong. While all six were paused for 7 s, about 390 of 560 queries were refused in either release, since a hang takes 5 s to show and holds every lane until then. That is not mended.

In the audit's drills, an input is sent for five minutes to four frontends before ten backends:

| It | Backends harmed | Its 300 queries |
|---|--:|---|
| Crashes them, directly or through a proxy | 2 | 300 exact |
| Draws a 503 | 2 | 300 exact |
| Hangs them | 3 | 294 exact, and 6 too late |

Four expected failures pass. The product's source lost about 400 lines, where the estimate was 900. The difference is [sampling](3161-a-sampled-backend-gives-its-jobs-back.md), and the rule that copies of an input share three jobs. We expected to delete half of that, but workers need it too, and a flag comes too late for copies that leave together.

## The choices

**The flag rides on the output.** A message of its own could leave before a slow CPU has finished. But a frontend of 0.5 must be told that the job was lost, and the codec would then have to swallow the output that follows. On the output, the translation needs no state. A job that fails on the CPU too needs no flag, since any failure on a server with a backend is taken as one.

**The CPU's answer clears nothing.** At first we meant it to clear a worker's crash. A server of 0.5 ignores `cpu_only`, so an input that is lost there is quarantined, and a second copy on a newer server would have lifted that each time. The cost is that one chance crash of a worker holds an input to one server for five minutes.

**One server is kept from each request, and none from a tenant.** It is the least by a hash of the server and the request, which needs no memory and is the same for each of the request's models. Confining tenants protected capacity, which a crash no longer costs. With sampling it does, and there one tenant can now slow the others by crashing every backend. The only tenant, or the largest, always could.

## What failed

**Two releases each counted for themselves.** With both among the frontends and among the servers, the input crashed six Tritons. Frontends now also write their counts as the older release's blame, and read its blame. Two more runs crashed three and four. With older frontends and newer servers it was two, and the other way round four. An independent check still saw five, for an input that drew NaN from sampled backends in a fleet that was half 0.5.

**We stopped setting an unsteady backend aside,** since its errors now cost no answer. But the drill's backends are also silent at random, and two runs of `flaky` then had 25 and 7 late queries in 28,000, beside none for release 0.5. A backend is set aside again, by its ordinary probes: one that draws a 500 and then passes. One more run had none late.

**A fourth job had no server in a fleet of three.** A query that had tried every server was refused just as its input became `cpu_only`. It may now return to one.
