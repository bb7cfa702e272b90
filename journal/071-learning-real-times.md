# Learning real times

*Some of these rules were removed by [142](142-a-smaller-core.md).*

All figures here are simulated.

**Problem.** A frontend measured one median and one 90th percentile for each version, and took the rest from a lognormal. Parity queries
were mixed in with the queries. So it could not see a model with two speeds, did not know that parity took 1.45 times as long, and took
512 answers to follow a drift. A server had one average for all of its models, and one slow inference wrote off all of its jobs.

## What it measures now
- **A short median and a long shape.** The median is of the last 64 answers. Each sample is divided by the median of its moment, and goes
  into a histogram that remembers about 4,000. A model that drifts from 10 to 20 ms keeps its narrow shape.
- **A prior worth two samples,** with a long tail. With it a time that was never seen is unlikely and not impossible, and few samples
  need no special case.
- **Each size of parity query apart,** as a multiple of a query's time, since some sizes run only a few times a second. A size starts at
  what its bundle says, and borrows the queries' shape until it has its own. On an accelerator the bundle is wrong, and one job shows it.
- **One query in 512 tries the next size in turn.** Otherwise a size that no plan uses would never be timed again, and where parity is rare
  the live agreement would have no samples. It costs about 0.2% more work.
- **Stalls are counted apart,** as the share of jobs whose server fell silent, and never taken to be under 0.3%: a calm minute proves little.
- **A server times each kind of job,** and plays its queue through its lanes to say when the next could start.

## One slow inference is not a slow server
A job is overdue at twice the distance from the median to the 95th percentile. We did not take it from deeper in the tail: a slow server's
own jobs would soon be that tail, and it would never be caught. An overdue job is written off alone, and its server is avoided until it ends.
Two in a row make the server a suspect.

## What we got wrong
- **A short window made a frontend's own pause fatal.** On waking it read hundreds of answers that had all "taken" 400 ms, believed that,
  refused everything at admission, and so never got another sample. Random workload 640042 missed 20.6%, where the pause itself costs 2.7%.
  A frontend that is 5 ms late for a timer now ignores the times of the jobs then in flight, and a server that it has lost track of is
  never assumed to be full.
- **The jobs of one batch share their luck,** so one slow batch counted as two slow jobs. On 640014 `resend` missed 14.8% against 9.1% for
  `plain`, with much of the fleet under suspicion. Counting a batch once, with better estimates of when batches start, gave 6.2%.
- **Leaving slow servers' jobs out of the samples hid the risk.** Where the model stalls but heartbeats go on, the plan saw no danger. They now
  count towards a query's odds, though not towards what is usual.
