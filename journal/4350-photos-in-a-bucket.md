# 4350. Photos and models in a bucket

**The problem.** Photo teams keep their photos in S3, and `tag`, `train`, `eval` and `deploy` read only disks. `tag` also held 64 bytes for each earlier line, which is 6.4 GB for a library of 100 million.

## Listing and reading

The bundle store uses the `object_store` crate, and we expected to use its `list` and `get` too. Reading its source ruled that out, since it turns every key into a `Path`:

| Key | What the library does |
|---|---|
| `a//b.jpg`, or one with a tab | The page fails to parse, and the listing cannot get past it. |
| `/a.jpg` | It becomes `a.jpg`, so another object's tags would go on its line. |
| `album/`, as consoles make | It becomes `album`, which cannot be read. |

Keys with two slashes come from any careless join, and one would end a run over millions. The options:

1. **The library as it is,** and refuse such buckets. It also hides the second row, which is a wrong answer.
2. **A layer under the library** that escapes keys in its XML and undoes that in its URLs. It would have to sign each request again.
3. **The library's keys, signer and HTTP client, with our own two requests.** We chose this. It also lets us read S3's error codes, so an expired token stops a run while one archived object does not.

A key with `.` or `..` between its slashes stays unreadable, since the URL parser resolves those even when they are escaped. It gets an `error` line. The options of S3 Express and of customers' own encryption keys are not passed on.

**One rule for failures.** A request that may pass is repeated. If other requests succeed between ten of its failures, the fault is the object's, and it is left for the next run. If nothing succeeds for `--give-up-s`, the fault is the store's, and the run stops. With only a count of tries, an outage would have left every remaining object in turn. A broken body carries on with `Range` and `If-Match`, so two versions are never joined.

**The reader blocks.** It is a `Read`, so files and objects share all the code that sizes, hashes and judges them. That costs a thread for each object under way. We did not build an asynchronous one to compare.

## `tag` beside a disk

`benchmarks/tag_sources.py`, with SeaweedFS 4.18 on loopback. The store, the relay that adds latency, the fleet and `tag` shared two cores of a busy Emerald Rapids. A delay stands in for the model. Each cell has both of two runs. The CPU includes `tag`'s proxy, and the memory does not.

| Source | 10 photos, s | 2,000 photos, s | CPU, s | MB | Again, s |
|---|--:|--:|--:|--:|--:|
| Disk | 0.54, 0.53 | 18.4, 18.5 | 1.9, 1.9 | 88, 86 | 0.6, 0.6 |
| S3 | 0.58, 0.59 | 18.7, 19.1 | 2.8, 3.1 | 239, 246 | 0.7, 0.8 |
| S3 + 30 ms | 0.67, 0.67 | 18.8, 19.3 | 3.0, 3.0 | 245, 243 | 0.8, 0.9 |
| S3 + 200 ms | 1.19, 1.20 | 19.5, 19.9 | 3.1, 3.1 | 238, 246 | 1.3, 1.5 |
| URLs on stdin + 200 ms | 0.99, 0.98 | 19.2, 19.5 | 3.5, 3.7 | 236, 238 | 2.6, 2.2 |

The fleet is the limit in every row. Latency adds about three round trips to a run, and nothing to each photo. An object costs 0.5 ms more CPU than a file. Reading ahead was not timed by itself.

With 100,000 tiny JPEGs and no delay in the model, the two cores are the limit, and the store takes its share of them. So the seconds say little, and this shows cost and memory. Each row is one run.

| Source | s | CPU, s | MB | Again, s |
|---|--:|--:|--:|--:|
| Disk | 55 | 26 | 31 | 1.1 |
| S3 | 101 | 47 | 140 | 4.4 |
| S3 + 30 ms | 125 | 54 | 150 | 6.2 |

**What stands in the way.** One listing gives 1,000 keys a round trip, and 256 objects are read ahead. At 50 ms that allows about 5,000 objects a second for one `tag`, by arithmetic. We had no real S3 to try.

## Memory

The earlier lines now go into a B-tree (`redb`) in a nameless file beside the output. It is keyed by the path and not by its hash, so lines in the order of a listing touch few pages. The same index holds the paths seen on stdin. Reading an output, in one run each:

| Lines | 0.5 | Now |
|---|--:|--:|
| 100,000 | 0.3 s, 26 MB | 0.4 s, 33 MB |
| 3 million, in order | 5.9 s, 202 MB | 10.6 s, 48 MB |
| 3 million, shuffled | 8.2 s, 201 MB | 31.4 s, 57 MB |

So a resumed run starts up to four times later, by 8 microseconds a line. That is small beside the milliseconds that each photo took.

## The other commands copy

Training reads each photo many times, from Python and from Rust, and a model is several files that name each other. Teaching each of those readers about S3 would have written it five times. They get a temporary copy instead, and know nothing. A cache that outlives the command would save a second download, but would leave people's photos on the disk and need its own rules for staleness.

| With 30 ms added, one run | Disk | S3 |
|---|--:|--:|
| `deploy` of the demo's bundle | 0.1 s | 0.4 s |
| `deploy` of ViT-B in int8 | 21.8 s | 22.8 s |
| `eval` on 5,000 photos, 659 MB | 3.6 s | 6.9 s |

A model's folder is listed, not probed by name. Without the right to list, S3 refuses a missing `config.json` as it does a forbidden one, and taking either for absent would serve the wrong recipe.

**A mistake.** The first version passed every model through a `Path`, which folded `hf://` into `hf:/` and broke `train` for names on the hub. Our tests of buckets could not see that.
