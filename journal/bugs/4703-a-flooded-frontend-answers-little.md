# A flooded frontend answers little, in release 0.5 too

**Found by** `benchmarks/overload.py`, which [had not been run](../4580-the-benchmark-pages-before-release-0.6.md#overload) since release 0.3 answered over 30,000 a second with it. **It is open.**

We feared a regression in 0.6, so we ran three builds in turns, each with its own `bench`, on 16 quiet cores of a Zen 3 with 20,000 descriptors. Each cell is one run: the answers in each of the flood's five seconds, and then the misses of 10,000 in each of the next three.

| Offered | Release 0.5 | `a6eaa934` | `1c05a3f9` |
|--:|---|---|---|
| 20,000 | 691 to 5,023; 3,856 to 4,212 | 1,167 to 2,370; 5,285 to 6,916 | 2,705 to 3,454; 2,410 to 4,362 |
| 30,000 | 652 to 3,705; 3,525 to 5,054 | 225 to 1,056; 4,399 to 6,828 | 273 to 3,501; 2,849 to 6,097 |
| 42,000 | 0 to 3,265; 2,899 to 4,536 | 0 to 3,155; 3,257 to 3,978 | 0 to 2,487; 1,934 to 6,218 |

So 0.6 is about level with 0.5. No answer was late or wrong.

Almost no miss was a refusal in time, and the probe, which keeps its connections, had a third to three fifths of its queries answered. So our guess is connections and not requests: the load opens one whenever none is free, a frontend with 8,192 requests waiting accepts only 100 a second, and `bench` counts a query as broken once half of its descriptors are in use. That was not confirmed, and 0.3 was not run on this machine.
