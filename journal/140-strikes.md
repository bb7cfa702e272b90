# Strikes, in place of the quarantine

[1640](1640-quarantine-on-reports.md) has replaced this design. It replaced [81](081-poison.md), [83](083-a-trial-before-a-verdict.md) and the quarantine's part of [135](135-attacking-the-quarantine.md).

**Problem.** The old rule was that an unanswered input reaches two servers at most. Keeping it took 887 lines and 27 calls from the
frontend's centre. It caused most of the simulated misses on four workloads, since a query whose two servers had both stalled could go
nowhere. It banned good photos for ever, and it did not hold: an input that stalled a server for 1.7 s and then killed it took all ten.

**The rule.** A query may reach three servers. An input gets a strike for each that took it and has not answered, and an answer clears
them. Three strikes earn its repeats a refusal for 10 s, which doubles. Nothing tries to find out who was to blame, so there is no trial and
no verdict. [docs/trust.md](../docs/trust.md) has the details. The first wait follows from the aim of four more servers in five minutes:
tries at 10, 30, 70 and 150 s, and the next at 310.

**A strike is given when a job is overdue, and not when its server dies.** That one choice covers a crash, a hang and a stall that
ends in a kill, which the old code told apart with five notions of a link being alive.

## What it holds
| One input a second for five minutes, 10 servers, 4 frontends | at first | later |
|---|--:|--:|
| Simulated: 4 kinds of harm, 7 policies, 4 fleets, with and without other traffic (`lab/sim/tests/strikes.rs`) | 4 at most | 4 at most |
| Real processes, [checked independently](191-drills.md): a crash, a hang, a heavy input, a stall and a kill, a 503 | 3 | 4 |

After links that were reset every 2 s, flaky backends, and all servers killed or frozen, all 2,000 good inputs were answered, and the last refusal came 13 to 31 s after the healing.

## The other design: a server that survives its model
TorchServe's workers name the input that killed them. Our servers already do that in front of a backend, and for an inference that can be
interrupted, so both designs were there to compare. It made no difference to the count: three and then four in both, simulated and
real. What it buys is that the harm is a backend's restart and not a server's. It cannot replace strikes, because a stalled or killed machine
names nothing, and it would cost the embedded runtime a process and a copy of every input. So a server's word is one more way to earn a strike.

## What we guessed wrong
Each of these was found by the two tests above, by the independent check, or by an older test.

| First try | What happened | Now |
|---|---|---|
| An input with one strike may still reach two servers | With 10 s timeouts, two frontends' queries overlapped, and harmed five | With any strike it reaches one |
| The wait doubles with each strike | By reasoning: a popular input on ten killed servers would wait 21 minutes | It doubles once for each round |
| One strike for each link | A server that outlives its model was harmed again and again for no strike: tries at 10, 11, 31, 32, 33 s | One for the jobs that it held together |
| Each frontend shares its 32 worst, and any rise is news | Old entries came onto the list as others left it, and began new waits 95 s after an outage | An entry says whether it is news |
| An answer need not be shared, since waits end by themselves | One frontend doubled its wait on the others' strikes while they answered the input: 63 s after the healing | It is shared, if it ends a quarantine |
| A wrong strike costs little | Not for a popular input: link resets cost 6,095 of 28,617 queries | An input answered in the last 10 s gets none: 597 |
| One failure is proof if there is only one server | A good input got `model_failed` as a rollout retired its version | The only server is asked again |
| A link that closes under a job is a strike | A frontend that came back with a new address spent each query's three servers on dead links, and `tests/test_compose.py` failed five times in five | A machine that acknowledged nothing never had the job |

Doubling and recovery within a minute conflict, since a long fault looks like poison. The one special case that is left settles that: while
more than four inputs are in quarantine together, no wait passes 40 s.

**What it gave up.** Copies that are sent at once each reach their own servers, and so do quick retries at other frontends. A good input that
is new, and is on three servers as they all fail, waits 10 s. So the simulator's test of recovery with repeating inputs now plays 10 s longer.

**Comparing servers** shrank with it, from a case with three witnesses and a conviction to one job in 1,000 run twice, after which both
servers [reload](150-a-server-judges-itself.md). `trust/` has about 370 lines, where the two parts had 1,090.
