# 3832. Pacing a full link

## The problem
One frontend behind a capped link missed 6% to 9% at 0.8 of the link's capacity, and 69% to 81% at 1.9 times, where 47% is necessary. No cause named the network, and `status` asked for servers.
Two rules were meant for this. A window of jobs opened only after 16 trips in a row had each outlasted a whole deadline. And a median trip an eighth of the deadline above the quickest turned off all cover, which jitter did too ([3421](3421-towards-one-scheduler.md)).

## Ideas that were not built
- **A server acknowledges each job as it comes,** for an exact window of bytes. That is one more message for each query, servers of 0.5 do not send it, and the window's size still needs a rate.
- **Ask the kernel what is unacknowledged.** Nothing wakes us as that falls, and the simulator could not play it.
- **Pace at the highest rate seen,** as BBR does. The first burst on an ample network would be held to yesterday's traffic.

## What was built
An answer says how long its server held the job, so the rest is its trip. If jobs queued behind each other, the time between their trips' ends, over their bytes, is the link's pace. With that, a frontend follows the queue: what the last jobs found, and the bytes since.
A job leaves only if that queue is under 8 ms. Otherwise it waits in the backlog, in the usual order, so priorities and tenants hold for bytes as for lanes. Redundant work is refused if there is any queue. This replaces both rules. A proxy keeps the old window for its calls.

These are simulated missed %, as the mean of seeds 2 and 3, on the scheduler of [3420](3420-sending-ahead.md). Five one-core servers are 70% busy, and the cap begins with the measurement. Each column adds to the one before, and all were tuned on these runs.

| | Before | Any delayed pair gives the pace | Refuse by the known queue, and drain deeper | Only a standing queue gives the pace | A job's own bytes apart | **Jitter is learnt** |
|---|--:|--:|--:|--:|--:|--:|
| 8 ms model, at 0.8 of the link | 0.19 | 0 | 0.11 | 0.01 | 0 | 0.01 |
| At 1.9 | 62 | 65 | 54 | 48 | 49 | 49 |
| Its first second | 90 | 85 | 51 | 50 | 51 | 50 |
| At 5, where 80 is necessary | 89 | 99 | 82 | 81 | 81 | 81 |
| 18 ms model, at 0.8 | 8.9 | 2.2 | 5.8 | 2.5 | 2.2 | 3.1 |
| At 1.9 | 82 | 85 | 53 | 54 | 50 | 50 |
| Six frontends at 1.9 of their servers' links | 84 | 94 | 72 | 68 | 63 | 66 |
| An injected delay, at 1.9 | **51** | 55 | 57 | 60 | 63 | 64 |
| Ample, with 3 ms of jitter and albums | 0.27 | 0.39 | **4.5** | 0.27 | 0.27 | 0.27 |
| Ample, with 6 ms of jitter | 3.5 | 3.8 | 6.0 | 6.3 | **10** | 3.4 |

## What failed
- **The right pace was not enough.** It was exact from the first trial, and so were the bytes sent. But the backlog's most urgent query is the one that is nearly too late, and it then queued on the link. So a query waits only while the known queue leaves it time, and under lasting overload it keeps 40% of its slack.
- **The quickest trip crept up by 10 ms a second,** as the queue that we allowed became the new zero. A job now waits for an empty link four times a second. That only slowed the creep, until a unit test showed its cause: the quickest trip includes a job's own bytes, so the queue was always one job longer than we thought.
- **Jitter looks like a link that is as quick as the traffic.** A job that was overtaken is left out, and of those in 4 ms only the quickest counts. Albums still passed for a queue until three jobs in a row had to find one, and heavy jitter until its lower quartile was learnt.
- **Checking the pace against the quickest stretches** lost the first second (96% to 99%), since a new cap contradicts all that came before.
- **A longer grace for jobs in a known queue** changed nothing.

## On real processes
Three one-lane servers, a frontend and `bench` shared four cores of a busy machine. They had 190 rows of 203 kB a second, under BBR, for 8 s. This was before jitter was learnt. The pace that was learnt was 4.1 to 4.6 ms a row on a link that takes 4.2, and 10.0 on one that takes 10.0.

| Missed % | Before | After |
|---|--:|--:|
| At 0.8 | 0.14, 0.14 | 4.0 beside a compiler, 0 |
| At 1.9 | 67 | 47, 46 |
| Its first second | 91 | 51, 51 |

## With no reservations
Three things changed once every job went through the backlog.
- The injected delay at 1.9 now misses 49%, as its queries can wait for the link.
- **A paused frontend passed for a full link,** on real machines and then in simulation, where 715 of 17,000 misses were put down to it. Leaving out every trip that spanned a pause mended that, but a network with long trips was then never learnt: 84% were missed, against 56%. So only what is read just after a pause is left out.
- **The lower quartile took real queues for jitter.** Files of uneven size at 0.8 missed 0.73%, and 0.18% with the lowest eighth, over four seeds.

## What is left
- **A slow model on a slow link has too little slack.** With 18 ms for the model and 4 ms for a row, 0.8 of the link misses 3% to 4%, and far more in the second after the cap.
- **A way that suddenly becomes longer passes for a queue for about a second.** When a zone's servers died and the others were 14 ms further, that second missed 1.4%, against none. At 8 ms nothing was missed.
- **There is one pace for each frontend.** Frontends that share a server's link each see only their own bytes, and overshoot: about 5% are missed at 0.8 of it, and 66% at 1.9. One server's thin link is left to its lag.
