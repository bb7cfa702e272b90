# When a rate has held

**Problem.** One run of 10 s decided each step of `capacity.py`'s bisection. Three searches of one build gave 18, 24 and 22 photos a second for each core, and a wrong step was never undone.

**The rule.** A rate holds or fails only when Wilson's interval, at two standard errors, is all on one side of the target. Otherwise it is run again, up to four times, and the search closes in from both sides.
One freeze costs several queries, so the counts are first divided by the size of a cluster. That is the variance over the mean of each second's misses, and at least 2.

[This script](3401-searches.py) plays 100 searches on each of three made-up curves, with runs of 12 s. `quick` and `floor` can do 3,000 a second, and `slow` 400. `floor` misses 0.25% at any load, as Envoy does.
A cell has the median bracket as a share of the full rate, and how many of the 100 brackets left out the truth.

| Curve | Target | Truth | One run a step, six for each target | **12 runs for all targets** | 36 runs | 36, pooling higher rates |
|---|--:|--:|---|---|---|---|
| quick | 0.5% | 0.89 | 0.88 to 0.89; 52 | 0.88 to 0.91; 0 | 0.88 to 0.91; 8 | 0.88 to 0.91; 5 |
| quick | 0.1% | 0.84 | 0.83 to 0.84; 65 | 0.81 to 0.88; 1 | 0.81 to 0.88; 4 | 0.81 to 0.86; 5 |
| quick | 0.01% | 0.77 | 0.77 to 0.78; 78 | 0.00 to 0.84; 0 | 0.00 to 0.81; 5 | 0.71 to 0.81; 16 |
| floor | 0.5% | 0.74 | 0.73 to 0.75; 76 | 0.62 to 0.81; 2 | 0.69 to 0.77; 6 | 0.70 to 0.77; 5 |
| floor | 0.1% | 0.00 | 0.06 to 0.08; 97 | 0.00 to 0.25; 0 | 0.00 to 0.06; 0 | 0.00 to 0.06; 1 |
| floor | 0.01% | 0.00 | 0.03 to 0.05; 92 | 0.00 to 0.25; 0 | 0.00 to 0.06; 0 | 0.00 to 0.05; 0 |
| slow | 0.5% | 0.89 | 0.88 to 0.89; 63 | 0.81 to 0.94; 1 | 0.86 to 0.91; 5 | 0.86 to 0.91; 2 |
| slow | 0.1% | 0.84 | 0.84 to 0.86; 76 | 0.75 to 0.88; 0 | 0.81 to 0.88; 13 | 0.81 to 0.88; 19 |
| slow | 0.01% | 0.77 | 0.81 to 0.83; 96 | 0.00 to 0.88; 0 | 0.00 to 0.84; 2 | 0.00 to 0.84; 3 |

- Single runs give a narrow bracket that is usually wrong, though mostly by little. At `floor` they nearly always report a capacity at 0.1% where there is none.
- Fifteen minutes should hold 10 to 12 runs for each of three systems. Twelve bracket 0.1% within a tenth at 3,000 a second, and within a sixth at 400. **It does not show 0.01%.**
- More runs are wrong more often, up to 13 times in 100. Each is another look at the data, and a rate with few misses hides how large its clusters are.
- Letting the runs at higher rates speak for a lower one does reach 0.01%, but was then wrong 16 times in 100. It was dropped, and is kept in the script.

Since the brackets are wide, the ratio that the script prints takes tailcut's lower end and the peer's upper end.

**The bare rate.** The kernels have no entry of their own, so their cost is the CPU of a server's worker process, and the decoder's is that of a frontend's decoding threads, for one photo at a time.
That includes checksums and cold caches, which flatters the share that tailcut reaches. It is also taken with the other cores idle, which does the opposite.

The search has run only on three shared cores, so its time on 32 is an estimate. It stops by the clock in any case.
