# 5010. What a frontend forgets

## The problem
Faults of seconds lasted for minutes ([5002](bugs/5002-a-brief-fault-lasted-for-minutes.md)). Nearly every estimate was a mean over so many samples. That is short on a busy frontend and long on a quiet one, and endless if the estimate stops its own samples.

**The rule.** What makes things look worse than usual is forgotten with the clock. To be too hopeful is safe, since that sends jobs, and they correct it.

## Every estimate

| Estimate | Before | Now |
|---|---|---|
| The network's rate and queue | 128 trips | A trip lasts 2 s, and up to 4 s more if it was slow. A job that beats the rate by 60 ms ends it |
| A server's lapses | Until a job as quick as the usual servers' | Its own lag excuses as much as it does for an alarm. After 4 s it is tried again, unless it holds an expired job or fails its probes |
| A gray server's lag | Only probes moved it, and other zones get none | It fades while there are no answers |
| A version's times and round trip | 64 samples | Those over 1.5 times the usual go after two periods of 2.5 s |
| Their shape | 4,096 samples | A period whose median was that high is taken back |
| Each size's time | 64 samples, of a job that is never chosen if it seems slow | The same ageing, down to what its bundle says |
| False alarms, which slow the heartbeats | 1,024 jobs | They also halve in 1.4 s |
| How often redundancy leaves no room | 16,384 queries | A stretch with over 2% refused is forgotten after 8 s with no refusal |
| The servers' load, and saved re-sends | Stood still on an idle frontend | They count the reviews that it slept through |
| A proxy's moves and retries | Earned by calls alone | Full again after 5 s with none spent |
| The risk of a stall | 8,192 jobs | Unchanged: more of it only buys cover, within the budget |
| The ceiling on rebuilt answers, and agreement | 30 s; 5 s to 5 minutes | Unchanged: each is a promise |
| Fairness, haste, departures, a server's reports, our own lateness | The clock, or the next few events | Unchanged |
| A proxy's window, penalties, round trips and laggards | The clock, or pings | Unchanged. A quiet proxy can avoid a third of its frontends for longer, which costs no call |

## What each step gained
`lab/sim/tests/healing.rs` has 200 schedules, with delay, loss, a capped link and slow or starved servers. Traffic goes on, dwindles, or stops and comes back at once. The figures are for 10 to 20 s after the fault. We did not measure the rows of the table above one by one.

| | Schedules clearly worse | Missed | Missed with no fault |
|---|--:|--:|--:|
| Before | 13 | 4,206 | 84 |
| All but the shape | 4 | 108 | 93 |
| With the shape | 0 | 94 | 83 |

The four had about five times as many rebuilt answers. The fault's times had become the model's tail, so its own job seemed likely to be late. We had guessed that the shape would not matter.

The test first allowed a tenth more misses in all. The last column moves by that much from one version of the code to the next, since one stall costs several queries. So it allows half as many again.

## What failed, or was not built
- **Forgiving the budget's debt with the clock.** Each review then paid for a whole copy, and a quiet frontend sent 3,315 jobs where its budget allows 3,150. `planning.rs` caught that, and it was taken out.
- **Forgetting every refusal for want of room after a calm.** The calm came because redundancy had stopped, so it began again and crowded queries out. Workload 5004 of `sim-random`, with one-lane servers, then missed 0.080% over eight seeds, against 0.040% before. Switching off one kind of ageing at a time found it. It now misses 0.033%.
- **Keeping only the last few seconds of samples.** A quiet frontend would plan by two or three, and an idle one by none.
- **Holding old samples to the best time ever seen.** A model that has become slower for good would be planned wrongly for good. So the usual time is the least of the last ten periods that had samples. The price is that a fault of over 25 s, followed by silence, is believed until a few new jobs have ended.

Full memory and killed loaders are not simulated.

## On real processes
The audit's drill `healing` refused 92 of 1,791 queries after a delay with the code before. With this code it ran twice. The first run failed, with 135 and 35 refusals, on a machine whose load was about 200. Its answers had slowed before the first fault, and most refusals came in bursts with the cause `network`, after clean seconds. So we take them for new queues in the drill's own relay, but did not prove it. The second run, at a load of about 100, refused none.

## Drift is not such an estimate
After the inputs drift, reconstructions go on until live agreement shows it. No rule can prevent the first ones: only an exact output shows that a reconstruction is wrong, and its query has none in time. They are marked as rebuilt. The delay is a number of checks, and at least one reconstruction in eight is checked. So where it is long in seconds, few are being served. A quicker test is possible, and would stop parity more often for one busy input. We did not try it. `evidence.rs` has the expected failure.
