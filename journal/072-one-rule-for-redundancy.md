# One rule for when to send parity, and how much

*[141](141-a-smaller-job-in-its-place.md) adds a rule for servers with no idle lanes, and [142](142-a-smaller-core.md) removes some of these.*

All figures here are simulated, and are missed % unless they say otherwise.

**Problem.** Parity left at about 15 ms, before any answer was back, so it had to cover every query, and only servers labelled spare paid
for it. With honest times ([64](064-an-honest-benchmark.md)) that missed 0.13% on `lean`, 0.15% on `no-spares` and 3.5% on `crowded`: worse than no parity.

## The options
- **A fixed late time, for groups of one.** An earlier trial missed 0.008% on 20 servers, but 0.5% to 0.9% with a 45 ms model and up to 13% with
  crowding. Each of those would have needed a rule of its own.
- **Thresholds,** as before: parity unless there is time to ask twice, shed between 90% and 97% busy. They are what lost 30 of 120 random workloads.
- **Work out the odds** (f036889). Each plan is nothing, a copy at some age, or a seat in a group of some size between two ages, with some
  heartbeat. From the [measured times](071-learning-real-times.md) we estimate its misses and its cost, and take the least of misses plus
  a price: 0.01% for one more inference a query (more as lanes get scarce), and 0.001% for one more heartbeat.

We chose the last. Nobody tells it which case it is in:

| | what it picks |
|---|---|
| `lean`: a small job is quick | A group of one at about 41 ms, for the 1% still waiting. That is a backup inference, and no erasure code. |
| `slice`, `no-spares`: it is not | Groups of four, at once |
| `costly-parity` | Groups of three, sealed sooner, and quicker heartbeats |
| `crowded`, `batches` | Mostly no parity, and quick heartbeats |
| `fast-model` | Nothing, until a job is overdue |

A plan is made five times a second for each tenant and deadline. A query in trouble that has no group gets one of its own at once, if that is surer than a copy.

## The budget follows idle lanes
Redundancy may take a quarter of the lanes at peak, more while servers are under 70% busy, and none past 90%. Two things stop it sooner:
- **Crowding.** A server regresses its jobs' times on the lanes in use, and reports the slope. Each plan is judged at the pace that its own work would cause.
- **Refusals.** Each lowers the ceiling by two points. It rises as redundancy saves queries, and ever faster while none is refused.

## Results
At 88dce4b, median of seeds 7201 to 7203. Rows: [072-unkind-after.jsonl](data/072-unkind-after.jsonl). "Before" is from entry 64, on other seeds.

| | before | `auto` (range) | its `cost` | `resend` |
|---|--:|--:|--:|--:|
| `slice` | 0.012 | 0.001 (0.0007 to 0.0017) | 1.27 | 0.078 |
| `lean` | 0.13 | 0 (0 to 0.001) | 1.01 | 0.083 |
| `no-spares` | 0.15 | 0.0007 (0 to 0.0024) | 1.27 | 0.082 |
| `costly-parity` | 0.0097 | 0.0042 (0.0035 to 0.0049) | 1.46 | 0.078 |
| `crowded` | 3.5 | 0.13 (0.12 to 0.14) | 1.01 | 0.14 |
| `batches` | 0.12 | 0.015 (0.012 to 0.016) | 1.03 | 0.019 |
| `storm` |  | 0.01 (0.0069 to 0.011) | 1.38 | 0.43 |
| `night` |  | 0.0047 (0.0047 to 0.014) | 1.57 | 0.16 |
| `uneven` |  | 0.0008 (0 to 0.0008) | 1.32 | 0.079 |
| `rack-loss` |  | 0.0003 (0.0002 to 0.0007) | 1.28 | 0.081 |
| `rollout` |  | 0.0014 (0.0014 to 0.0019) | 1.28 | 0.079 |
| `fast-model` |  | 0 (0 to 0.0007) | 1.00 | 0 |

The demo's parity model was remade meanwhile, and takes 1.06 inferences where it took 1.45, which is part of the gain on `slice`.
Real processes on a noisy machine missed much more: see [BENCHMARKS.md](../BENCHMARKS.md).

## Real uploads never repeat, and that costs something
[An input that has no answer yet may reach two servers](081-poison.md), a silent one included. So a member whose parity is running is not also sent again.
The workloads' images repeat, and one that has been answered is free of that limit, which flatters every table here. We ran f5573b2 once as it is, and once with
`send_query` in the simulator drawing a new image for each query. Seeds 7201 to 7203:

| | images repeat | they never do |
|---|---|---|
| `slice` | 0, 0, 0.0003 | 0.0007, 0.0017, 0.0017 |
| `lean` | 0.0014, 0.0003, 0.0007 | 0.0031, 0.0024, 0.0021 |
| `no-spares` | 0.0007, 0.0017, 0.0014 | 0.0031, 0.0010, 0.0024 |
| `costly-parity` | 0.0024, 0.0056, 0.0083 | 0.0073, 0.0056, 0.0073 |
| `batches` | 0.011, 0.012, 0.012 | 0.014, 0.013, 0.023 |
| `night` | 0, 0.014, 0.014 | **0.023, 0.028, 0.042** |
| `storm`, `rack-loss` | | 0.021, 0.027, 0.025; 0, 0.0012, 0.0012 |

The right-hand column is what a photo app would see. `night` is then over its limit of 0.02%, probably because a query and its copy both meet a stall and may try no third server.
The plan still counts on that re-send, and should be taught not to.

## Tried and dropped
These ran on working copies of f036889, and only the first row's loser is a commit.

| | with | without | seeds |
|---|--:|--:|---|
| [Servers kept for parity](074-batches.md) (718ea23), `batches` | 0.024 | 0.015 | 31-33 |
| One server in ten kept emptier, so that a late re-send runs fast, `crowded` | 0.133, 0.125, 0.133 | 0.145, 0.125, 0.146 | 1-3 |
| Queues in order of deadline, so that late parity passes queries: random workloads 640077, 640097 | 0.96, 0.18 | 0.46, 0.083 | 1 |
| Old reports fading to a server's average and not to nothing, `crowded` | 0.130 | 0.125 | 11-14 |
| Half the grace before a silence counts, `crowded`, against a like setting | 0.129 | 0.125 to 0.134 | 1-3 |
| Letting precautions queue like any job: 710025, 710055, 710080 | 0.36, 1.9, 0.16 | 0.16, 1.1, 0.097 | 1 |
| Gambling on longer queues in place of refusing: 710091, 710108 | 1.1, 2.1 | 0.74, 1.3 | 1 |

A copy and a seat together once helped long tails ([22](022-when-to-rebuild.md)). That is no longer allowed: [an input may reach two servers](081-poison.md).

## What we guessed wrong
- **That late parity would need priority at the servers.** It made things worse: the queries that it passed were turned away.
- **That arrivals were Poisson.** The plan expected lone copies where albums filled groups, and 640044 missed 0.50%. Counting the queries that come at once gave 0.005%.
- **That a stall is noticed half a heartbeat later.** It is the late notices that are missed, so the plan now assumes a whole one. `lean` went from 0.009% (seed 1) to 0.0007% (seeds 11 to 14).
- **That a start does not matter.** A cold start at full load left a memory of parity that found no room. Where parity is rare that lasted for minutes, and
  `lean` paid three times the heartbeats for it. It now fades with time.
- **That a lane is a lane.** On `photos`, with servers of one lane and half of them idle, it spent 60% more work on early groups and lost to `resend`. Real
  processes showed it first. With one lane every extra job turns some query away, which no measured time shows, so work there now costs 17 times as much.
  With Lite0's sizes, 11 ms and a `sigma` of 0.18 (seeds 1 to 3), a factor of 1, 6, 13 and 31 missed 0.13, 0.003, 0.012 and 0.010, against 0.079 for `resend`.
- **That identical images were the benchmark's affair.** A repeat of an input that has never been answered can have no parity of its own, and a third
  of `slice`'s misses were those (0.0017% against 0.0010%, seeds 21 to 28). Inputs are now remembered while they repeat.

## Still missed
- **`crowded` stays near 0.12%, against a target of 0.1%.** Parity cannot help: each share of work added slows every query by as much, and that costs more
  than it saves. What is left is the stalls that begin too late for a re-send. By arithmetic even perfect balance would leave a 33 ms model, where `resend` misses 0.08%,
  and the load's own swings add about 0.02%.
- **`auto` still loses about 10 of 120 random workloads, against a target of 3.** Four draws, each on the code of its moment and each looked at afterwards: 9 at
  `--seed 640000` (with 200,000 queries each), 9 at 710000, 9 at 720000, and 10 at 730000 on adebfd0. Rows of the last three:
  [072-random-after.jsonl](data/072-random-after.jsonl). Each round mended the losses in front of us, and fresh seeds brought as many of another kind.
  Of the last ten, four run batches and four have crowding, and in six the winner is `coded`: `auto` fears what parity will cost, and sends too little. The widest gap
  was 0.41% against 0.004% (730074). The plan estimates that cost, and never tries it out.
- **`costly-parity` is at its limit of 0.005%,** under it on some seeds and over it on others. A parity query of 46 ms is itself late about one time in fifteen.
- **It spends more on a noisy machine.** Pauses look like stalls and like a longer tail, so it buys smaller groups and quicker heartbeats, which cost the CPU that was short.
