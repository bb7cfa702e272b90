# Noticing stalls: pulses, and how few will do

All figures here are simulated, and are means of three seeds.

## The problem

The baseline missed several times more on `storm` than its bar of 0.05% allows. A group covers one
loss. With 5% of servers frozen and no way to tell, groups kept losing two.

## The options

- **Nothing but the answers.** Free, and says nothing until 45 ms have gone.
- **An acknowledgement for each job.** 1.25 messages a query, and blind to a freeze that starts
  after it, which is the usual case. Not built.
- **Probes from the frontend.** Two messages for each one that a pulse needs. Not built.
- **Pulses.** A server that holds a job says something at least every so often. Any message counts,
  so a busy link needs few, and an idle one needs none.

The slack is the time until the last useful re-send, about 15 ms for Kestrel.

| a pulse every | pulses a query | `slice` missed | `storm` | `uneven` | `night` | `slice` p99.9 |
|---|--:|--:|--:|--:|--:|--:|
| never (overdue jobs only) | 0 | 0.0027% | 0.054% | 0.0052% | 0.031% | 51.0 ms |
| 2 slacks | 0.23 | 0.0015% | 0.041% | 0.0043% | 0.041% | 46.3 ms |
| 1 slack | 1.02 | 0.0002% | 0.017% | 0.0016% | 0.016% | 46.2 ms |
| 2/3 | 1.83 | 0.0001% | 0.014% | 0.0006% | 0.003% | 46.2 ms |
| 1/2 | 2.64 | 0 | 0.012% | 0.0012% | 0.003% | 46.2 ms |
| 1/4 | 5.89 | 0.0002% | 0.009% | 0.0008% | 0.002% | 46.2 ms |

## The choice

We expected to need 5 ms, as the early model had. With parity behind it, detection need not be in
time to save the job: it only has to stop a second job from following the first. One pulse a query
buys nearly everything, except at night, when a frontend has no recent word of any server and
pulses cost next to nothing.

So the rule is a rate, not an interval: **a frontend asks for at most 1,000 pulses a second**, shared
among the servers that it has jobs on, and no oftener than two to a slack. That is one a query at
Kestrel's peak, and it cannot grow with the fleet. Servers now send some [a little early](048-fewer-wake-ups.md), which adds 7%.

## Slow servers

Pulses cannot see a server that is alive but slow. One overdue job marks it, and one prompt job
clears it, so a false alarm lasts milliseconds. While marked it gets no queries, only a spare copy
of one every 200 ms. If most servers are marked, it is the model that has slowed, and their times
are learned as the new normal.

## No storms

Each query earns a tenth of a re-send, and at most 100 are saved up. A task is sent five times at
most, and never twice to one server.

## What was kept

*Added later; pulses are now called heartbeats.* The seeds and rows were not kept, and only the winner was committed (`ec8f750`).
[Simulated again](123-replaying-the-first-choices.md) with seeds 12201 to 12203, whose means follow:

| a heartbeat every | `slice` missed | `storm` | `night` |
|---|--:|--:|--:|
| never | 0.0057% | 0.24% | 0.036% |
| 2 slacks | 0.0016% | 0.054% | 0.053% |
| 1 slack | 0.0006% | 0.021% | 0.014% |
| 1/4 | 0.0008% | 0.009% | 0.002% |
| **1,000 a second** | 0.0006% | 0.019% | 0.005% |

The choice holds. "Never" is four times worse on `storm` than above, so it is probably not the edit that was first tried.
