# 3923. Photos use every core, and originals give way

**The problem.** Photos were refused for decoding on machines that were mostly idle. The code had four causes.

| Cause | Now |
|---|---|
| All but small photos had two threads for each kind, and small ones at most eight | Each kind has all cores but one |
| A 12-megapixel JPEG asked for 37 MiB of a tenant's 80, for a picture that it never holds whole. So only two ran at once | Its header shows that our own decoder takes it, and it asks for its lines |
| A WebP from an app shared a queue, a priority and a first-come allowance of memory with cameras' files | Originals have their own of each |
| A tiled HEIC was forecast as if on one core | Its forecast is divided among up to four |

We kept the kernel's priorities, and did not write a scheduler that yields between strips. That could not have reached libde265's threads.

**Proxies** chose by their own open calls, which count an album as one and other proxies' photos as none. A relayed response now says how many photos wait, in a header that a new proxy removes, and that counts for 50 ms. So the relay's frames are unchanged. A proxy of release 0.5 passes the header on to its caller. Only the choice is tested: we did not measure what it gains in a fleet.

**Measured** by `benchmarks/phone_uploads.py --rate`, with a trivial model. The frontend, server and client shared three cores of a machine on which compilers were running, so these are no idle cores. Deadlines were 60 ms, 100 for a camera's JPEG, and 400 for a HEIC. Each cell has the misses of three runs, and includes the gain from quicker decoders.

| | Baseline | Progressive | WebP | Camera's JPEG | HEIC |
|---|--:|--:|--:|--:|--:|
| *The mix at 30 a second, sent* | 209 | 44 | 15 | 14 | 18 |
| 0.5 | 0, 0, 0 | 15, 7, 7 | 10, 10, 11 | 2, 0, 0 | 18, 18, 18 |
| Without the next two changes | 0, 0, 0 | 0, 0, 1 | 0, 0, 0 | 0, 0, 0 | 8, 10, 9 |
| *A fifth HEICs at 60 a second, sent* | 268 | 67 | 22 | 16 | 107 |
| 0.5 | 0, 3, 0 | 20, 27, 28 | 20, 21, 18 | 2, 4, 4 | 107, 107, 107 |
| Without the next two changes | 0, 0, 7 | 0, 0, 3 | 4, 1, 3 | 3, 7, 4 | 101, 104, 104 |
| Now | 1, 1, 0 | 4, 3, 0 | 2, 5, 6 | 2, 4, 3 | 92, 97, 101 |

The second load needs over twice the cores. At first, HEICs shared them until nearly all were late, and each went on after its refusal. So there is now one tiled photo at a time for every four cores, and a process is killed at its request's deadline. About twice as many HEICs are answered. The others' misses did not fall, and the machine was busier for that run.

**What is left.** The goal is that originals never make smaller photos miss, and these runs do not show that. It needs a quiet machine. We did not measure a pool of decoders for costly files.
