# Finding out before adopting: the survey

**Problem.** `plan` wants to know how often servers stall and for how long, and nobody knows that. A team has only its requests' times.

## Choices
- **Time the team's own requests,** from a balancer's log or through a relay. We did not build the other way, polling each server's health or
  statistics: health stays green while a model hangs, and statistics have no tail. The documented formats were read from a real nginx 1.22 and a real Envoy.
- **A stall is a silence, not a slow request.** One stall makes dozens of slow requests, and a server that wakes takes them in any order.
  So inference is timed only on requests that found a lane free, and a stall is a time in which a server owes answers and gives none.
- **A log cannot tell whether the machine or only Triton froze,** and a tailcut server beside it notices only the first. The report gives both,
  and judges by the harder.
- **The verdict names the simplest thing that meets the target,** which is often not us.

## The check
Ten Tritons of two instances, 30 ms inside the model, 280 queries a second, each frozen 3% of the time. The survey watches a round-robin client, and then
each policy runs on the same Tritons with other arrivals and stalls. Rows: [survey.jsonl](data/066-survey.jsonl).

**The first fit (0393a73, seeds 6601 to 6603) was within a factor of two in only 28 of 48 runs.** At 100 ms it forecast 0.5% for policies that missed
0.05% or less. We had tried only 60 ms before, where every policy missed over 1% and any forecast would have passed. There were two causes:

1. **A cold start was taken for a habit.** Each Triton's first requests took 200 ms. That is a stall of all servers at once, and one in 65 s
   became 0.45% that no policy could cover. Now fewer than three such stalls are reported, and left out of the forecast.
2. **Stalls shorter than three inferences passed for slow inferences,** which re-sending cannot help. Now a silence of one and a half is a stall
   if it holds up two lanes. In a test with 25 ms stalls of a 20 ms model, that finds 60% of the stalled time.

Eight of those twelve runs of `auto` also had about 60 late answers in what looks like one pause. It ran last, while the other fleets on the same
machine were being torn down. The second series had a machine for each fleet, and no such pause.

**The second (88dce4b, seeds 6621 to 6623, 90 s a run),** as means of the three:

| Missed %, forecast / real | today | `plain` | `hedge` | `resend` | `auto` |
|---|--:|--:|--:|--:|--:|
| 60 ms, only Triton freezes | 4.6 / 4.4 | 1.2 / 1.2 | 0.68 / 0.70 | 1.2 / 1.2 | 0.15 / 0.15 |
| 60 ms, the machine freezes | 4.6 / 4.4 | 1.3 / 1.3 | 0.97 / 0.95 | 0.45 / 0.33 | 0.088 / 0.075 |
| 100 ms, only Triton | 3.1 / 3.1 | 0.80 / 0.82 | 0.018 / 0.017 | 0.0097 / 0.0079 | 0.011 / 0.013 |
| 100 ms, the machine | 3.1 / 3.1 | 0.82 / 0.84 | 0.019 / 0.021 | **0.0075 / 0.017** | 0.0081 / 0.0053 |

Of the 48 single runs 43 are within a factor of two. The other five missed 0 to 8 queries each, of 25,000. The program on those machines was replaced
by 4d51d4a near the end, so the frontends of the `auto` runs, and perhaps of `resend`'s, were of that commit.

## What this does not show
The stalls were drawn from the family that the fit assumes, and the model's time was steady. With one client that waits for each answer, the forecast was
several percent where nothing had been missed, since it assumes independent users. The report now says so when `plain` is forecast to do far worse than today.

## A bug on the way
The first report never finished: the plotting library loops for ever on an integer axis when asked for no minor grid lines. And Ctrl-C could not end it,
because the relay's signal handlers outlived the relay.
