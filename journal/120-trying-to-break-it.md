# Trying to break it again

An outside audit of release 0.1 broke the promises in twelve ways. Once those were mended, we repeated
each with something changed, and then looked where the new features meet. All of it ran on real
processes on loopback, on three cores of a busy machine, and once each. So these are counts of what
went wrong, and not speeds.

## The twelve, varied

| The finding | What was changed | Result |
|---|---|---|
| A neighbour changes an exact answer | The demo's model after `quantize_dynamic`, bare, `--batches`, two tenants, gRPC through a proxy | Held: 0 of 400 dim images were off |
| A missed wipe or restore | Bare models, a placement and an `undeploy`, with a frontend and a server frozen, through a proxy | Held: every answer had the store's digest 6 s later |
| Taggers | A bare tagger through a proxy; empty, scalar and ragged outputs on both transports | Held. No tagger was trained |
| A useless bundle | 3% agreement under `auto`, `coded` and `parm`, with servers frozen | Held: nothing was rebuilt |
| A lying backend | Embeddings swapped under the right id | Held: ejected after 69 wrong answers |
| | Embeddings that are NaN or cut short; a model that gives only a label | **Broke** |
| NaN | In a batch, gRPC through a proxy, three policies | Held: 120 of 120 were `model_failed` |
| | In an embedding | **Broke** |
| A gzip bomb | Over gRPC too, and through a proxy that both tenants share | Held: 0 of 300 late |
| A blocked audit log | A pipe with no reader yet | **Broke** |
| Poison | It kills whole servers: 16 of them, 6 frontends, a proxy that retries | Held: 2 died |
| | It crashes backends, and is sent again at once through a proxy with 4 frontends | 8 of 10 crashed, which is [the stated limit](../docs/bad-inputs.md#an-input-that-crashes-or-hangs-the-model) |
| | There is no poison, only a slow model or a pause | **Broke** |
| An unfetchable bundle | One folder gone, and one file that blocks for ever when read | Held: nodes joined after 10 s and served the third model |
| A corrupt certificate | An empty `ca.crt`, a missing key and a stranger's certificate, then etcd down for 14 s | Held |
| A first large request | 256 rows on one lane, four policies, through a proxy | Held |

The bomb first seemed to make 6 of 100 answers late. The attacker then shared the victim's Python
process. In a process of its own it made none late.

Then everything ran at once for about half a minute: two models, two tenants, a proxy, timeouts from 1 µs to 5 s,
two nodes frozen at a time, and a mirror, a canary, two moves and a forced `undeploy`. None of 40,696
exact rows was wrong, and all 1,602 requests with 5 s were answered.

## What broke

**Only class scores were guarded.** The check for NaN read the scores alone, and the distance between two
outputs passed over NaN, unequal shapes and whole numbers. A backend that gave nothing but NaN for an embedding
passed every probe, and 331 of 1,001 answers were its own, marked `exact`. Cut short, it was 688 of 1,999.
One that changed a bare label gave 105 wrong answers in 1,500 under `replicate`, and was never suspected.

Now NaN or infinity in any output is `model_failed`. The price is that a model which pads an output with them on purpose cannot be
served. A fixed side that differs is an infinite distance. Labels count only where there are no floats,
and as a small distance: a server that contradicts itself is ejected, and one whose processor settles a
near tie the other way only raises an alert.

**A slow server made poison.** A frontend cut off any server that held a job 2 s past its deadline, and counted that as
proof against every input on it. With a model that takes 2.6 s, one client's 60 ms timeout got its own image
called `poison` for good, and another client's patient batch too. So did a pause of 3 s in two backends.

| Tried | |
|---|---|
| Never cut off a server that still speaks | A job that it has forgotten is then kept for a minute, which `recovery.rs` rightly refuses |
| Call an input poison while two live servers hold it that late (680c9b6) | The simulator's seed 90 blamed harmless inputs just after a partition healed. Taken out in 6abacbb |
| **Keep a live link while it has newer jobs, and give an input that we stopped waiting for one more try** | Both cases now end in an answer |

**Large outputs overflowed their link.** With 3.6 MB for each image, a few batches put over 32 MB into a server's outbox. It took
the frontend for frozen and closed the link, and 93 of another model's 600 queries were refused. Outputs over 64 KiB now wait
until their link has drained, so small ones overtake them. Answering "busy" in their place would have been less code, but an idle
fleet would then refuse a batch of sixteen.

That uncovered the next: eight requests of 60 tiny images each took a frontend to 2.3 GB, since `--max-buffered-mb` counted only
what came in. It now counts large outputs too. The first try did not hold them until they were read, because hyper copied each response into a
buffer of its own. It does not once the socket takes vectored writes.

**One odd request cut a proxy off.** The target of `GET http://host?a` is no URI once its host is gone. The frontend closed the
proxy's whole connection over it, and with one frontend 265 of a bystander's 404 requests were refused. Some twenty other odd requests did no harm.

**A frontend never started** if its `--audit-log` was a pipe that nobody read yet, and did not say why.

**A backend's answer under another model's name,** or without its outputs, was blamed on the input. `make audit` found the first.

## What remains

- A model that loops for ever on the warm-up's flat image keeps one core of each server busy, even after `undeploy`, until the server is
  restarted. Other models go on, and `status` says only that no server has loaded it.
- Only the frontend that reached a verdict of poison gives the one more try. The others refuse the input until it has.
- A gRPC response that its client does not read is not counted against `--max-buffered-mb`, and an output's open side is taken to be 128 long.
- A model named `stats` answers, but its metadata's path gives Triton's statistics.
