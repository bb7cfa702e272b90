# Batching, and which runtime

*Its test of whether rows may share a batch was replaced by the proof in [80](080-rows-that-affect-each-other.md).*

**Problem.** A saturated server spent 31 to 35 us a query outside the model, against a target of 25.
After every inference it polled its sockets and wrote one reply, however long its queue.

## The runtime

Time for each row on one thread, with warm caches, in three runs on an Intel Xeon virtual machine.
The program is in `benchmarks/rivals` in commit `fc00892`. We did not try tract.

| | batch | ONNX Runtime | rten 0.28 |
|---|--:|--:|--:|
| The demo's model, us | 1 | 22.5, 22.6, 22.5 | 68, 67, 68 |
| | 4 | 17.2, 17.1, 17.2 | 68, 67, 64 |
| | 8 | 16.4, 16.2, 16.5 | 65, 65, 74 |
| | 16 | 16.0, 15.9, 15.8 | 62, 64, 66 |
| Eight convolutions on 3x224x224, ms | 1 | 8.2, 8.4, 8.1 | 27.5, 15.7, 15.6 |
| | 8 | 8.7, 8.8, 8.5 | 17.7, 19.3, 18.1 |

rten agrees within 5e-6 and needs no shared library, but takes two to four times as long. We keep
ONNX Runtime. The table also says when to batch: a small model gains, up to about eight rows, and a
large one loses. So only models that run on the serving loop (entry 07) are batched.

## The design

- **No job waits for a batch.** The loop takes the jobs that already have lanes and share a model, so
  a batch is never larger than `--lanes`. Each still pays its own injected delay.
- **A batch is no longer than one inference on the loop may be** (500 us, timed at load), so pulses
  and cancellations are as prompt as before.
- **A batch must give the same bits.** Some models let rows affect each other, as dynamic quantisation
  does, and that would be a wrong answer marked exact. At load each batch size runs on eight images
  of different brightness, and the first difference from running them alone ends the search. This is
  a test and not a proof; a model exported with a batch size of 1 is never batched.
- **A failed batch is run again row by row**, so a bad input fails only itself.

## Result

Five saturated servers went from 56,000-64,000 to 90,000-121,000 queries a second, and from 31-35 to
9-13 us outside the model ([every run](133-what-a-query-cost-in-release-0.1.md#at-saturation)). That is more than the
table promises: a batch also shares one poll, and one write to each frontend.

At Kestrel's 200 jobs a second for each server, two are rarely ready together, and batching gains nothing.
