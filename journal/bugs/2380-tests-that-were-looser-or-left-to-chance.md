# 2380. Tests that were looser, or left to chance

**Found by** an independent reading of the tests that had changed since 952d516f.

**How it showed.** One drill ran again until it passed. Two expected failures had become passes on easier workloads. Several tests rested on a race or on two means of wall time.

**Three bugs are open.** Each has an expected failure that forces its trigger. No new fix was tried.

| Bug | Cause | Seen |
|---|---|---|
| A sound canary is doubted if the old version was timed only on quicker servers | The old times are out of date ([2264](2264-a-sound-canary-was-blamed-for-the-load.md)) | 8 runs of 8 failed in the first rollout, with 171 to 264 doubts for 70 to 81 answers |
| A sound canary on full servers is rolled back if the machine pauses in its first runs | One pause lengthens the mean of a few runs by over a tenth | A pause of 0.4 s condemned it in 2 runs of 2. After 20 s of runs, one of 1 s did not |
| A node that starts after the store has lost an order, and before any older node has read the store, serves the withdrawn version | Only the older nodes remember the order | Every time with those nodes frozen, and in none of 8 runs without |

**Tests that changed.**

- The drill of a deadline under the model's time, and the input that takes all memory at once, are as at 952d516f.
- That the kernel need not kill the worker is a test of its own. Its model takes 4 MiB in each step, since one large allocation races the look every 20 ms.
- The sound canary on full servers now has 64 runs before its trial, where it had about three. The case with three is the second bug above.
- The canary whose timeout is seldom met takes 1 s with a sigma of 0.1, so a tenth is over five sigma between two means of 64.
- Four expected failures no longer depend on the sockets' buffers, on a first query's answer, or on one list of processes.

The second, third and fourth of these fail with the build of 952d516f.

**Tests that were measured and left.** The server that is off by 0.001 agreed in all of 5,892 checks, whose 97 rows and nudges are fixed. An input that kills a worker cost three of six in all of 36 runs, also when each took a second to die.

**Cost.** None in the product. The canaries' tests take about three minutes more, summed. Pauses that add up to a second or two within 64 runs can still fail the two that compare means.
