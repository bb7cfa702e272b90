# Attacking release 0.3, twice

**Problem.** The tests were written with the code, so they try what its design had in mind. We attacked the release from its documents, as an outsider
would, and then from its source. We did so twice, and between the two the doors for HTTP, gRPC and proxies were rewritten (`76f26b4`) and much code was removed.

## The first attack, whose notes were lost

**Its record was lost before it was committed.** We know that it made 22 findings, and we cannot say what it tried or what held. This is what its commits and the
list of its open findings show. One row may stand for several findings, and **about three are lost altogether.**

| Finding | What became of it |
|---|---|
| A tiny PNG whose colour profile inflates to 150 MB held up other photos | Mended in `56c88cd` |
| A second `rollout start` seemed to turn a canary into a mirror, or the reverse | Refused, in `9ed19b9` |
| A rollback that could not load reported the rollout before it | Mended in `9ed19b9` |
| `status` said nothing of a fleet that rebuilt nearly every answer | Mended in `ee52ddc` |
| A Triton folder whose newest version is not ONNX served an older one, a bundle in a numbered folder went out without its parity, and `resnet.v2` lost its dot | Mended in `aba40da` |
| In a fleet that had served before, `up` pointed to another model or version than it was given | Mended in `aba40da` |
| A large photo could not have a smaller job, and parity batches went ahead of queries on servers that batch | Mended in `76adbe5` |
| A PNG or WebP of 64 megapixels took 430 MB that no limit counted, `status` did not name slow servers, and its counts forgot a version that had gone | Mended in `f86107c` |
| A pipelined request's deadline starts late. A proxy's own refusal of a compressed message has no `id`. A model that is a little too slow is rebuilt beyond `--most-rebuilt`. Three traps in going back to 0.2. No word on installing the wheel. | Written down in `c4701b8` |

The tests that its five commits added were run again for this entry, and pass.

## The second attack

It used real processes on loopback, on four cores of a very busy machine. Most cases ran once, so these are counts and not rates. **No exact answer was wrong,
and nothing that `deploy` confirmed was lost.** The most fruitful method was to send the same request to a frontend and to a proxy, or as a call and in a stream, and
compare. Each mend has a test that failed before it.

| | Tried | What happened | What became of it |
|--:|---|---|---|
| 1 | A valid JSON request of 4,100 to 4,104 bytes through a proxy, with a `timeout` of 2 s at its end | Refused as `deadline`. The proxy read the first 4,096 bytes, and took 2000000 for 2 or 20000. | Mended. It searches all of the JSON. |
| 2 | A `timeout` far from both ends, beside the `id` "timeout", or after the first KiB of a gRPC message | The proxy held the request to the default deadline | Mended with 1. It steps over a gRPC message's fields, in any order. |
| 3 | A stream through a proxy, while all of one frontend's servers are frozen | 214 of 522 messages were refused, and 7 of 727 single calls. A stream's refusal is inside its message, where the proxy did not look, so it never left that frontend. | Mended. Then 7 of 715 were. |
| 4 | A message that the proxy takes and the frontend does not, for its size or for want of memory | The caller's stream ended at once, and its other requests under way got no response | Mended. That message alone fails. |
| 5 | 40 streams that each send 15 MB and then stay open | A frontend or a proxy grew by 600 MB, with `--max-buffered-mb` at 80. Release 0.2 grew by 22 MB. An empty slice kept its whole buffer alive. | Mended |
| 6 | `cp fashion fashion.bak` in a folder store, and then a rollout | The copy won. `rollout` said "rolled out" and `undeploy` "undeployed", and the old version went on serving, truly marked. | Mended. A record counts only under its own name. |
| 7 | A folder among those records | Every command failed with "Is a directory" | Mended |
| 8 | `deploy --store runs/mine`, for `runs/mine/store` | It said "deployed", to a new store that no node reads | It now says that no node uses the store. Deploying before the nodes start is usual, so it cannot refuse. |
| 9 | `proxy --http unix:PATH`, where that is a pipe | The pipe was deleted, as a device would have been | Mended |
| 10 | 900 batches of 256 rows at once, in one stream | It ended as `overloaded` when its memory was full, which no page said | Written down |
| 11 | 4,000 idle calls on one connection | 57 MB that no limit counts, and 256 MB for reflection | Written down, and not bounded |
| 12 | Playing a proxy, with no token | The frontend tells it each model's name and default deadline | Written down in SECURITY.md. A proxy holds no token, and needs them before its first request. |
| 13 | A stray line end after an HTTP body, and then silence | A 408 after 10 s, which closes the connection | Left |

We first put both 1 and 2 down to the rewrite, and were half wrong: release 0.2 has 1 as well. Finding 2 is new. A `timeout` that the proxy overlooked used to come back in the receipt,
and now that the proxy knows the model's default it waits for no such word. What the mends of 1, 2 and 5 cost in CPU was not measured: a search of the JSON, and one more copy of each small message in a stream.

## What held

- **Faults under load.** Seven clients sent batches by HTTP and in streams, with and without ids, pins and compression, directly and through a proxy. Six servers and three frontends were paused, killed and
  stopped, and came back with empty or damaged caches, while rollouts, mirrors and rollbacks were ordered at random. The third run had busy servers, and an etcd that was paused, killed and restored.
  Every exact row was compared with its version run directly. No message was answered twice, none went unanswered in a stream that ended well, and no pin or `exact_only` was broken.
  Reconstructions were only compared by label, and lateness was only judged through the proxy, to 300 ms, so this does not stand in for the audit.

  | Seed | Code | Faults | Exact rows | Wrong | Rebuilt rows | With the model's label |
  |---|---|--:|--:|--:|--:|--:|
  | 5101 | Before the mends | 108 | 195,431 | 0 | 12,383 | 95.1% |
  | 7733 | After | 91 | 175,546 | 0 | 4,442 | 94.7% |
  | 9120 | After, with etcd | 114 | 146,689 | 0 | 10,158 | 95.0% |

- **30,887 damaged photos** of 13 kinds were each answered or refused as the client's mistake, within 17 ms. A third were also sent as BYTES by gRPC through a proxy, with the same outcome.
- **The two doors agree.** Some 60 unusual requests got the same outcome from a frontend and a proxy: pipelining, half-closed connections, `Expect`, HTTP/1.0, chunks with trailers, an
  `h2c` upgrade, heads of 63 KB, and names of 800 KB in every gRPC field. Apart from 1 and 2, they differ only in what no honest client sends.
- **A model's default deadline** held through a proxy to within 3 ms (once 16 ms) as it was raised and lowered, with the server or the frontend frozen. With 0.2 at either end,
  a frozen frontend's requests end at `--deadline-ms`, as the guide says.
- **Floats.** 8,907 exact rows matched ONNX Runtime, with values off the pixel grid, negative zeros and denormals. Of 1,100 reconstructions by an exact parity model, one was off by over 0.3,
  which we did not trace. Its neighbours' values were often outside the pixels' range, where the encoder clamps them.
- **Odd outputs.** Integers beyond 2^53, booleans, halves, doubles and strings matched ONNX Runtime by JSON, binary and gRPC. A batch with a scalar, a transposed or a ragged output was refused with the fix.
- **A proxy that is stopped** answered all 15 requests under way first.
- **Hostile HTTP/2** (10,000 resets, 60,000 empty messages, responses that nobody reads) and 1,500 damaged relay frames ended no process. A client beside them missed one of about 3,000 requests.
- **Overload.** Up to 12,000 messages at once in one stream each got one response, and the next request was answered.
- **An input that gives NaN or hangs the model,** in a batch through a proxy, never spoiled the rows beside it.
- **The store.** Of four deploys that raced for one name, the two with the same content won, 12 times of 12. 40 deploys that were killed after 0 to 39 ms could each be run again. With the record empty, cut short or wrong,
  or the store wiped or restored, nodes answered every request, truly marked.
- **Tokens** held through a proxy, for streams too.

Not attacked the second time: outside backends, an etcd of several members, and more than one machine.
