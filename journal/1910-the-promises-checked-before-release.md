# 1910. The promises, checked before release 0.4

This check was made apart from the work that it checks, on twelve cores of a shared AMD EPYC. *Stolen* is the share of CPU time that the host took. **No answer was wrong or lost.** Refusals still come late, and one new promise was false.

## The outside checker

| Commit | Seed | Stolen | Requests | Broken |
|---|--:|--:|--:|---|
| `878501e1` | 992534 | 0.1% | 594,469 | P17, 35,236 times, in overload or at a waking |
| `c0bcfcdc` | 76464 | 0.9% | 694,800 | P17, 41,495 times, of which 1,209 were in the flood of photos |

P18 held in both, so [its earlier failures](1720-workers-kernels-and-quarantine-checked.md) probably did come from stolen time, though `f4379667` has also changed that rule.
In the first, `flipped_bit` again found no weight in the server's own process. The second run flips the bit in its loaders and workers too, and changes nothing else. P43 then held.

The flood of photos had no late refusal in the first run. In the second they were up to 89 ms late, which breaks P24 too, and **we have not found why.**

## Real models through an upgrade, faults and the way back

Release 0.3.0 wrote a store with bundles of formats 1, 2 and 3, one of them EfficientNet-Lite2, and a bare model. Under load, six one-core servers, two frontends and a proxy were upgraded into two zones. They had a minute of faults and a rollout, and then went back.
Servers, frontends, whole zones, workers and loaders were frozen or killed, and etcd was killed. Two tenants sent JPEGs, tensors, batches with equal rows, background work and uploads for several models, and hung up on one request in six.

Exact tensors were compared with ONNX Runtime, and exact JPEGs with what 0.3.0 answered at rest. Marks, digests, reasons and HTTP arrival times were checked too. Reconstructions were not computed again, and traffic between zones was not measured.

| Commit | Store | Seed | Stolen | Requests | Exact rows | Wrong, late or missing answers | Late refusals |
|---|---|--:|--:|--:|--:|--:|--:|
| `42c2df05` | A folder, with TLS between nodes | 415354 | 0.4% | 29,752 | 38,725 | 0 | 0 |
| `42c2df05` | etcd 3.4.23 | 875428 | 0.4% | 29,602 | 39,558 | 0 | 2 |
| `c0bcfcdc` | etcd 3.4.23 | 76464 | 0.4% | 29,554 | 39,307 | 0 | 2 |

Those refusals were 6 to 9 ms late, and three came from nodes of 0.3.0. Every stored file kept its bytes. The TLS links carried rows of 811 kB, which covers their vectored writes.
A first trial on two cores was stopped before it was judged. There each restarted server took over 10 s to join.

## The AVX2 kernels

With AVX-512 hidden from `cpuid`, 290 random networks got seven inputs each, among them negative zeros, denormals and sparse images. The kernels ran 277, of which 51 were in int8, and all gave ONNX Runtime's bits. We looked at six of the other 13, and their convolutions gave one output for both probes.

## What was found

- **One request through a proxy can crash every backend.** With two frontends and eight backends, 64 harmful rows crashed all eight in three trials of three, and seven when sent directly. Each frontend keeps one back by itself, and the proxy retries at the other. Release 0.3.0 does the same. The documents now say so, but it has no test.
- Equal rows that the model fails on take turns in their three jobs. Of 200, with a 20 ms model and a 2 s timeout, some were refused as `deadline` in place of `model_failed`.
- The changelog still said that equal rows each take a lane. The manual had lost `tag`'s token, `--frontends-ca`, each cell's limit on fences, and that `--no-known-answers` drops earlier ones.

A shared output cannot cross tenants or versions, since its key holds the tenant and a hash keyed by the bundle, and only the model's own output is shared. We guessed that a live query could wait behind background copies of its input, but five trials showed no delay.

Three old reproductions no longer set themselves up, and passed as mended copies. Clamped floats spoilt 0 of 12 reconstructions, a flip that no probe shows spoilt 0 of 30,161 answers, and a flip in a busy server spoilt none.

## Promises that the numbered list lacks

| Promise | Tried here |
|---|---|
| A lost worker costs no server, and the kernels give the runtime's bits | Yes |
| Background work is exact, and each model of an upload has its own outcome | Yes |
| One request cannot end all of eight backends | **False through a proxy** |
| Traffic stays in its zone, and live queries go before background work | No |
| Known answers, fences, cells, `Content-Digest`, recipes and `tag` | No |

## The tests that changed from `10171c36` to `c0bcfcdc`

We read these changes, and did not run each test without its fix.

| Test | Verdict |
|---|---|
| The placed model | It waits only when `deploy` says that the load goes on, and keeps every assertion. It would no longer notice a `deploy` that gave up too soon and said so. |
| Near ties | The same counts and limit, but narrower. It would not notice a fix outside the reference's record. |
| `lost_backends.rs` | The same limits. Its servers now declare backends, as real ones do, and three end-to-end tests cover that. |
| 256 equal rows | As strict for one request, and behind backends. Separate requests to embedded servers shared an output in 0.3.0. They no longer do, and no test now expects it. |
| Four backends through any frontend | The same bound, under more requests. |
| The audit's scenes and drills, the simulator's hangs, the canary's hang, and the starving load | Stricter. |
| The floods | Unchanged, with one added. |
