# 4450. An independent check of shared lanes, the relay, the arithmetic and lost orders

We checked `f246f37c`, mended [one outage](4451-a-rolling-update-outran-slow-models.md), and repeated everything with the program of `7fc9f65e`. We found no wrong answer, lost order, crash or hang.

## Method

Clients on bare sockets recorded each request and response, over HTTP, gRPC calls and streams, at frontends and proxies. They sent JPEGs, PNGs, WebPs, damaged files, albums, tensors, batches and background work, and HEICs in the second round. Three or four servers of four lanes held up to seven models: ResNet-50 in int8 and floats, ViT-B and DINOv2 in int8, ConvNeXt in bf16, Lite2 with its parity model, and a tiny one.

Release 0.5 gave each photo's pixels. Python's ONNX Runtime gave its outputs, natively and as two older processors. Raw outputs had to have those bits, and a photo's five best scores had to be within 1e-4. Each reconstruction was computed again from the audit log. Two planted errors of one last bit were caught.

| Promise | At `f246f37c` | At `7fc9f65e` |
|---|---|---|
| Each request gets one response, unless its connection was ended | 62,131 requests | 40,196 |
| An exact answer is the model's, on one processor for each version | All of 51,089 | All of 48,520 |
| A reconstruction comes from its own group, with one loss | All of 430 | All of 245 |
| Those hold when a server or worker is frozen or killed with several threads in a job | 381 such faults | 214 |
| A bit that flips in memory which workers share gives no wrong answer | 44 flips | 48 |
| Nor does one on a link, between either release's nodes | 279 flips | 274 |
| A confirmed order survives, a restore goes back, and a withdrawn version stops within 2 s (6 s after a restore) | 18 of 18 | 18 of 18 |
| From 0.5, back and up again under load, every model stays in service | **Broken** | One refusal for want of a server, which we did not trace |
| No response is over 5 ms late, outside the run with loss and pauses or cuts of the node that was asked | 719 were, at a load of 90 to 140 | 7 of 36,749 were, by 18 ms at most, at 20 to 55 |

The 18 are an etcd of one member that was wiped, given an old disk or restored, while the nodes ran, were frozen or were all killed. Each was tried on mixed processors, with and without nodes of 0.5. One other run had AMX, AVX-VNNI and AVX2 in one fleet with all seven models.

With 2% of packets lost, 7% of requests were refused, against 11% just before and 2% afterwards. With 8% lost it was 24%. No proxy's response was late in either. On one link of 120 Mbit/s for the whole fleet and its clients, 86% were refused, and many responses reached their clients up to 0.4 s late.

The seven reproductions of reported wrong answers pass, and so do the 21 of lost data and wrong answers and the 18 of wrong answers after a fault.

**Our oracle was wrong once.** It held HEICs to 0.5's pixels, which a bundle with `heif_colours: planes` does not promise. Those now come from the program as it was before these changes, and 0.5's count only where a frontend of 0.5 may have answered. So during an upgrade one version has two exact answers for a HEIC, as the changelog says. They were two grey levels apart, and ResNet-50's logits in int8 up to 0.44.

**Not shown.** Miss rates and lateness on a quiet machine, speed beside Envoy, TLS, several tenants, S3, real AVX2 or Arm machines, and the reproductions of crashes, security and deadlines.

## Changed tests

| Test | Verdict |
|---|---|
| `test_slow_links.py`, and the deleted `test_a_query_does_not_wait_behind_a_large_upload` | Weaker in one way, which follows from having one link. A small query used to pass while the long one's connection stood still, and now overtakes only on a link that moves. The two expected failures were rewritten with it. |
| `test_a_fleet_grows_with_the_rate_and_keeps_room_to_spare` | Weaker: its limits went from 0.8 and 0.6 to 0.81 and 0.62 when idle nodes' own checks began to count. |
| The mirror in `test_hints.py` | Slightly weaker: it waits for 5 comparisons and not 20, and still fails if there are none. |
| `test_train_gives_the_time_and_what_mends_it` | It lost three checks of advice that is gone. The new advice is pasted and run, which is stricter. |
| `test_no_sum_saturates_on_avx2_wherever_its_weights_come_from`, and AVX2 joining AVX-512 | As strict about answers. That no server is slowed is now claimed only for a fleet of one kind, or a model wholly on our kernels. |
| `a_query_keeps_its_own_job_for_longer_when_few_smaller_ones_are_left` | The same assertion, but its jobs' times now vary by a tenth. It no longer holds for equal ones. |
| The others | As strict or stricter. |
