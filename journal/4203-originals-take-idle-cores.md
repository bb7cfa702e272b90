# 4203. Originals take idle cores

**The problem.** [3923](3923-photos-use-every-core.md) left open whether originals make smaller photos miss. They do. We sent 42 smaller photos a second with 60 ms, and added 10.5 HEICs with 400 ms, which alone need six cores. A frontend, three servers of Lite2 in int8 and the load generator shared four cores that had no other work. Their speed varied by half from run to run, with the rest of the machine.

| Missed, in each run | Baseline JPEG | Progressive | WebP | HEIC |
|---|--:|--:|--:|--:|
| No HEICs | 0, 0, 0 | 0, 0, 0 | 7%, 31%, 1% | |
| With HEICs at a niceness of 16 | 0.3%, 0.2%, 0 | 1.7%, 0.4%, 0 | 49%, 49%, 25% | 78%, 81%, 60% |
| Only the idle class, set from outside | 0 | 0 | 20% | 72% |
| Now | 0.1%, 0 | 1.1%, 0 | 31%, 13% | 81%, 67% |

The last two figures of each row but the third are from runs that followed each other. A WebP takes 29 ms to decode here and the model about 10, so any delay shows there first.

**The idle class.** Linux wakes a thread on a core that runs only `SCHED_IDLE` work as if that were free, and does so for no niceness. [041](041-small-photos-first.md) gave that class up for two reasons, and both have an answer now.

- A killed frontend kept its sockets until its idle threads had run. Only the decoder's process gets the class, and it has no socket.
- Originals starve beside other work. At a niceness of 16 they get a thirtieth of a busy core, so only a photo with less than thirty times its forecast gets the class. It could not have finished there anyway.

Background photos would outweigh the class, so none gets it while any of those is being decoded.

**A photo that waits is allowed the time that others took.** It used to begin if twice its forecast was left. A HEIC took over three times that, so it began, held the cores until its deadline, and made the next one late. The factor now follows each kind's latest jobs, from 2 to 6. With the class and larger pipes, HEICs' misses in the mix without albums fell from 49% to 36%. We did not time the three apart, and in the flood above no more HEICs were answered than before.

## A pool

[A queueing model](4203-pool.py) with this machine's costs gives the cores for each frontend at which every kind misses at most 0.1%. It leaves out the network, and assumes that a pool shares single photos perfectly.

| Uploads a second at each frontend, and busy cores | Mean album | Alone | 4 pooled | 20 pooled |
|---|--:|--:|--:|--:|
| 200, and 7.7 | 1 | 21 | 12 | 9 |
| | 2 | 42 | 20 | 11 |
| | 5 | 89 | 33 | 15 |
| 600, and 23 | 1 | 40 | 28 | 24 |
| | 2 | 66 | 38 | 28 |
| | 5 | 113 | 56 | 35 |

So with albums, a pool needs two to six times fewer cores, and no single frontend of usual size holds the deadlines at half busy. We built none. Servers' lanes must not run C decoders, so it would be a new kind of job between frontends. Until then, few large frontends beat many small ones, and an album that is sent photo by photo through a proxy is spread over all of them.
