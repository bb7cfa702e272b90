# The audit again, with proxies, backends, tenants and photos

*[Journal 191](191-drills.md) replaces its tap, its check of a damaged photo and its scene of poison.*

**Problem.** [The first audit](060-the-audit.md) passed seven times while a dozen faults stood outside its reach. It was extended, again
from the documents alone, to [what they now promise](../audit/promises.md), and [judges lateness to 5 ms](116-judging-lateness-to-5-ms.md).

## Choices
- **One secured fleet for everything,** so that TLS, roles, tenants, backends and proxies meet the faults together.
- **Models with random weights.** A dynamically quantised one and a tagger take seconds to make, and need no download. A test shows that
  the first gives other scores in a batch. `--also` adds a real one: here EfficientNet-Lite0 with an int8 parity model, on real photos.
- **A backend of our own,** since it must batch, cross answers and die of an input on demand.
- **Scenes for what random faults would blur,** such as how many servers a poison costs.

## The full runs

`python -m audit --also LITE0 PHOTOS`, on 26 cores that also ran builds, simulations and the test suite, with a load average of 70 to 113.
The build had no link-time optimisation.

| Main at | 4dd95c9 | f5573b2 |
|---|--:|--:|
| Seed | 1108438636 | 93967502 |
| Queries, and photos on top | 15,038,458 and 153,614 | 15,096,087 and 148,604 |
| Faults, not counting stalls | 687 | 610 |
| Exact rows, none wrong | 11,685,927 | 12,124,474 |
| Reconstructions computed again | 306,045 | 280,764 |
| ... in groups of one, two or three | 60,964 | 38,722 |
| ... that did not match | **3** | 0 |
| Outputs collected by receipt, by the frontends' count | 167,469 | 157,281 |
| Dropped, answered twice, unmarked, guessed, or across tenants | 0 | 0 |
| Backends lost to the two poisons | 2 and 2 | 2 and 2 |
| Requests timed to 5 ms | 1,017,268 | 1,015,800 |
| ... late by less | 40,306 | 36,504 |
| ... late by more, and excused by a recorded pause | 4,836 | 3,384 |
| ... **and not excused** | **217** | **89** |
| ... of which a backlog could explain | 135 | 79 |
| Other requests over a second late | **31** | **10** |
| Requests in which a good input was called `poison` | **64** | **371** |
| Verdict | **Failed** | **Failed** |

### What broke in the first

1. **217 responses were over 5 ms late beyond the recorded pauses,** by 11 ms at the median and 248 ms at worst. Twelve were answers, and the rest refusals. A pause's
   backlog could explain 135. Of the other 82, **54 were a proxy's refusals while every frontend was frozen,** about 10 to 25 ms late, some with no wait for a core at all.
   That looks like the proxy's own doing, and not the machine's. Not mended.
2. **31 requests on tritonclient's own connections ended over a second late.** They came in bursts at many frontends at once, and most were answers, so the
   client had probably stalled. Without the kernel's timestamps that cannot be shown, and they count.
3. **A good image was refused as `poison`,** by every frontend, in 64 requests over 10 s. One server, then three, then three more had been killed within
   2.5 s. No backend had crashed or hung. Not mended, though the counting of silent servers changed afterwards.
4. **3 of 1,987 Lite0 reconstructions were off by more than the check allows,** by 0.005, 0.016 and 0.047. All had a shrunken window, which the documents give only
   to a grey level. Sixteen more tries of such noise moved them by up to 0.004, 0.021 and 0.076, so the check's four tries are probably too few for a model
   in 8 bits. It is unchanged. Every reconstruction that can be computed exactly matched.
5. **A frontend under `parm` reconstructed an input that gives NaN.** The documents say that it may, so the check was wrong. It now leaves `parm` out.

### And in the second

- **Good inputs were called `poison` again,** in 371 requests over 33 s, after two racks and then a third had been killed within half a second. So it
  is no rare accident, and 7b6113c did not mend it. Servers that are killed together still get the inputs that they shared blamed, and clients are told not to retry. **Open.**
- **89 refusals, and no answer, were over 5 ms late** beyond the recorded pauses: by 7 ms at the median and 62 ms at worst. Ten are beyond what a backlog explains, six of them at a proxy.
  Ten more requests, timed loosely, were over a second late. **Open.** No full run has had a quiet machine, so we do not know how much of this would be left on one.
- The check of NaN under `parm` failed as before, since this run began before it was changed.

## The shorter runs

All on three or fewer shared cores. *Middle* is the full plan on 12 servers and 3 frontends.

| Main at | Seed | Form | Queries | Faults | Verdict |
|---|--:|---|--:|--:|---|
| b9157cc | 165837833 | short | 65,784 | 0 | Failed: the tagger could not load on a backend, and a proxy took a POST to its liveness path. Both mended. |
| d4096dc | 361172493 | short | 39,059 | 22 | Failed: that POST, and a backend's short answer got good inputs called `model_failed`. Mended. |
| 97114ab | 1147166675 | middle | 314,206 | 138 | Failed: the same, and a poison that hung two backends got two bystanders called `poison`. |
| before 42b43f5 | not kept | short | | | Passed. |
| 42b43f5 | 788354243 | middle, with Lite0 | 333,719 | 208 | Failed: a backend's misnamed answer got two good inputs called `model_failed` (mended in d917603). Seven were over a second late, in stalls of the audit's own client, which was mended. |
| d4fd800 | 1801161838 | middle | 877,910 | 308 | Failed: [two responses were late](116-judging-lateness-to-5-ms.md). |
| 98c07d1 | not kept | short | | | Failed: a poison cost three backends. |
| f5573b2 | not kept | short | | | Passed. |

The poison's scene was then played alone about 90 times. It cost three backends four times and four once, and in each of the four that were watched for it,
the frontend had taken a server for silent. A silent server now counts (7b6113c). For five minutes the short form allowed for that instead, which was
taken back.

## Checks that were changed after a failure

Each was later read against the promises and the faults that led to it, apart from the work that changed it. A limit that
was written into the documents after a failure does not make the check wrong.

| Change | Verdict | Now |
|---|---|---|
| A good input may be called `poison` after the poison's scene | **It excused the system.** One tenant's input got another's photo banned, with the advice not to retry. | The system [has a trial](../docs/bad-inputs.md#an-input-that-crashes-or-hangs-the-model), and the exemption is gone. |
| ... and `model_failed` while a backend gives NaN | **It excused the system.** A node's fault may cost time, and this tells a client to give up. Seeds 3103 and 3104 each met it once. | The exemption is gone. |
| No NaN is sent to `parm` | The check was wrong, as `parm` is by definition "the first answer wins". But sending nothing was not as strict. | It is sent again. Only a marked reconstruction may stand in for `model_failed`, and not with `exact_only`. |
| The short form times nothing closely | Right: `make test` holds no timed tests. The full form kept the 5 ms, and 20 s is what the short one had in release 0.1. | `--short --timed` has the close check. |
| A pause excuses its backlog. The short form excuses a silent server | Both were tried, and rightly taken back. | |

## The review

Reading the rest of the checks found three more that were lax, and one that could not say who was late. The runs here are
of 50571f3 on two busy cores, with 6 or 12 servers.

**A freeze excused more than itself.** The deadline counted afresh from the waking, so a response that was already overdue
when its frontend froze was forgiven. Now only the frozen time is taken off.

**A proxy had a second's grace for every request without a `timeout`,** which is most of them. It now has 5 ms, once it has run for 5 s.

**The three Lite0 reconstructions were the check's fault.** It shrank a window in floats, and a frontend does so in fixed point. Only 3 pixels in
10,000 differ, but an 8-bit model turns that into up to 0.08 of a probability. Given 300 reconstructions that were right by construction,
the old check failed 10, by 0.002 to 0.028 beyond its leeway (seed 3105). So it was both too strict and too lax, and more tries of noise would only have made it laxer.
[The documents](../docs/bundles.md#tiles) now give the arithmetic, which was read from the resizing library's source, and there is no leeway.
That arithmetic gave the library's own pixels for 3,002 random windows. With every size of Lite0 shrunken, 24 of 24 live reconstructions matched within 1e-4 (seed 3104),
and so has every shrunken one of the audit's own models. The first run's record was not kept, so its three could not be computed again.

**Whose second was it, on tritonclient's own connections?**

| | |
|---|---|
| Record the client's pauses | It would excuse a frontend that was late at the same time. And an event loop that is only behind never pauses. Not built. |
| A tap, timed by its own clock from when it accepts a connection | Failed once in 610 (seed 3102): the client, and perhaps the tap, were starved during a TLS handshake, and it could not say whose 1.4 s that was. |
| **A tap that has the kernel's times, for each turn of a handshake too** | Chosen. It follows HTTP/2's frames, so multiplexed calls are timed one by one. |

With a client stopped four times for 2 s, 16 such requests ended over a second late by its clock, and none at the tap (seed 3103). The share of requests that are held to 5 ms
rose from two thirds to 98%. The price is that the tap speaks TLS to the frontend in tritonclient's place, which now does so only for hostile requests.

That run failed twice. A response that its frontend's death had robbed of its timestamp waited in the stopped client, so no time now counts after a kill. And four rows of Lite0 over gRPC
(2.4 MB, with a 5 ms `timeout`) were refused 18.5 ms late, of which waits for a core explain 12.1. That one is the system's, and **open**.

**`quarantined` changed the poison's scene.** Two inputs that were lost on the same two backends cannot be told apart without running one again, so the scene's demand for `poison`
while both were dead was wrong. It now takes either reason then, restarts the backends, and demands `poison`, no third backend, and an answer for each of twelve good images that were sent beside it.
The system passed that for a crash and for a hang (seed 3106), but no good image happened to be quarantined, so the last demand has not been put to the test.

Still lax, and known: a pause of any core excuses every frontend, which was 2 to 3% of these runs. And `unknown_version` for a pinned version is judged only until a frontend has seen a rollout.

## The third full run

Of 023b377, a release build, with seed 380345031 and `--also LITE0 PHOTOS`, as root on 24 cores of 32. Benchmarks ran on the other eight. The machine's load average was 80 at the
median and 106 at most. The host stole 4.8% of its time, and 27% in the worst second. It was run once, and no check was changed afterwards. **It failed.**

| | |
|---|--:|
| Queries, and photos on top | 15,273,071 and 180,477 |
| Faults, not counting stalls | 803 |
| Exact rows, none wrong | 12,049,833 |
| Reconstructions computed again, all matching (Lite0's) | 365,736 (3,529) |
| Outputs collected by receipt | 331,629 |
| Answered twice, unmarked, guessed, or across tenants | 0 |
| Backends lost to the two poisons | 2 and 2 |
| Queries refused as `quarantined` | 30,299 |
| Requests timed to 5 ms, of 1,575,746 | 1,458,798 |
| ... late by less | 23,762 |
| ... late by more, and excused by a freeze or a pause | 4,699 |
| ... **and not excused** | **84** |
| Requests over a second late, by the tap's clock and the client's | **1,904 and 75** |
| Requests in which a good input was called `poison` | **10** |
| Good requests that ended as `stalled`, and with a broken connection at a live door | **30 and 2** |
| Bad requests with another reason than their own | **1** |

To see what a door was doing, each of its threads' `schedstat` was read every 50 ms from outside the audit. That is too coarse to excuse anything.

### The system's

1. **Two good images were called `poison`,** for 3 s and for 1 s. Then the first one's frontend had been killed, and the second's canary was gone. No backend had crashed or hung. Each was new to a frontend while whole
   servers were dying, and each verdict came within about a second of another kill. Warnings took it to other frontends, while yet others gave exact answers. No log names a verdict, so this is inferred:
   any lost trial convicts, even one whose whole server died in an outage. The documents call that chance, but trials are held just when servers are failing.
   cbccf32 [changed that](083-a-trial-before-a-verdict.md) afterwards, and **the full audit has not run on it.**
2. **26 of a proxy's refusals were late,** 25 of them while every frontend was frozen, as in the first run. Its one thread was then busy for up to half of the time, and waited for a core besides. **Open.**
3. **58 of a frontend's refusals were late, all for a `timeout` of 5 ms.** In 37 its second thread, which dispatches, was at work, and waited for a core about as long as it ran. Only the first thread's waits are excused.
   Those are 12 of the 13 that no backlog explains. In nine, a worker for large bodies was waiting for a core, perhaps with a lock. Five followed a freeze, and seven show nothing. **Open.**

   The 84 were late by 19 ms at the median and 131 ms at worst, or by 8 and 49 ms beyond the recorded pauses. None was an answer.
4. **16 clients heard of their frontend's death over a second past the deadline,** all when everything was killed at once. Each frontend's last thread ran for 0.25 to 0.7 s after the signal, and waited as long for a core.
   Sockets close only after that. The check [had just been mended](117-were-the-changed-tests-as-strict.md#after-d761870) to see this.

### The audit's

5. **The tap could not keep up.** It is one Python process, and had never carried the full load. In the seconds with such breaches, four or more rows of Lite0 took 2.8 s to upload through it at the median,
   and 0.04 s beside it, from the same processes. A single small row took 0.4 s to be read by it at all. So doors rightly refused uploads as `deadline` or `stalled`, and two requests that were begun before a drain
   reached the tap 3 s after it. Of the 1,904, the 866 with the kernel's times were all in time from their last byte. The rest cannot be cleared, and nor can 59 that met a door that was down or draining before the tap had timed them.
   It needs a process for each door. Until then tritonclient's own connections, a sixth of the requests, are not properly judged at full load.
6. **A damaged photo waited 3.2 s at a frozen frontend, and got `deadline`** where the check wants `bad_input`. A deadline now counts from the kernel's timestamp, so the frontend was right.

## What we guessed wrong
We expected wrong answers from batching, receipts and a restored etcd, and found none. Most of what broke was new code that decides whom to blame.
