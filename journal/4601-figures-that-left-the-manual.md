# 4601. Figures that left the manual

The manual of release 0.6 keeps only figures that describe its code. These stood in it at `fec8ce0f`. Most were measured on an earlier release, and their code has changed since. The others named no method, or stood twice. Each is here as it was written.

## The proxy beside Envoy, before release 0.2
With frontends frozen 1% of the time, clients missed 0.87% of their queries with no sidecar, 0.25% behind [our best Envoy](../deploy/envoy.yaml) and 0.002% behind the proxy. Envoy cannot save a query that is too old to run again. At 600 queries a second, the proxy took 22 MB, and added 0.17 ms of latency and of CPU to each.

The first figures are medians of three runs of `tailcut bench workloads/frontend-stalls.toml --client tailcut` on one quiet machine, before release 0.2. On noisy machines the proxy missed 0.019%, and [in a large fleet](../benchmarks/kestrel.md) far more.

## The survey's forecasts, before release 0.2
Trust a forecast to about a factor of two. Before release 0.2, `benchmarks/survey.py` watched ten real Tritons that froze 3% of the time, and then ran each policy on them with new traffic and stalls. Fifteen of its sixteen forecasts were within that factor, by the means of three seeds.
Those stalls were independent and lognormal, as the survey assumes, and a delay stood in for inference. Your fleet may be less kind.

## Reconstructions of real photos, releases 0.2 and 0.3
These percentages are from `tailcut eval` on 2,000 photos of 1,000 classes (`benchmarks/real_models.py`), with k = 4 and `--resize squeeze`. Ranges are over seeds. Times are relative to the model's, on a busy x86 CPU with VNNI.

| Model | Agreement | Top-1 lost | Time | Agreement alone | Time alone |
|---|--:|--:|--:|--:|--:|
| EfficientNet-Lite0 | 86.1-88.4 | 0.6-2.1 | 1.18-1.23 | 98.2-98.7 | 0.51-0.53 |
| on a Xeon | 82.7-83.0 | 3.0-3.3 | 1.17-1.19 | 98.3-98.6 | 0.53-0.54 |
| on a Xeon, `--serve int8` | 77.1-78.5 | 7.3-7.4 | 1.11-1.12 | 81.5-83.0 | 0.44-0.46 |
| with `--no-quantise`* | 66.5-70.2 | 12.4-15.1 | 1.06-1.14 | 100 | 1.00-1.03 |
| EfficientNet-Lite2, `--resize crop` | 92.4 | 1.3 | 1.22 | 98.8 | 0.45 |
| MobileNetV2 | 82.7-85.7 | 2.8-3.3 | 1.10-1.20 | 94.6-95.0 | 0.54-0.55 |
| ViT-Tiny* | 73.0 | 10.4 | 1.09 | 85.9 | 0.56 |
| SqueezeNet 1.1* | 68.8 | 3.8 | 1.01 | 93.4 | 0.45 |

Release 0.2 trained the starred rows. Int8 saved no time on ShuffleNet, DenseNet or Swin, so expect the `--no-quantise` row for those.

The expected calibration error was 0.02 to 0.03 for Lite0's full groups, and up to 0.04 where agreement is low.

## Drift in the inputs
Where parity is rare that is slow to show: in one run, it took 200 s at 600 queries a second.

## Overload and floods
A refusal costs about a third of an answer. A core that could answer 10,000 small requests a second still refused in time at 18,000.

With the defaults, no flood that we tried took a frontend or proxy past 512 MiB.

## Late responses
`benchmarks/late_responses.py` measures these with the demo's model, by the kernel's timestamps. The figures are from five cores of a busy Xeon.

| Case | Why it is late | Measured bound | Test |
|---|---|---|---|
| **Refusals under a load without bound,** or after a freeze | Each refusal costs CPU. The newest and [most urgent](../docs/api.md#after-a-pause) requests go first. | A backlog clears at 35 to 67 µs a request. Beyond [about twice the load that can be answered](../docs/limits.md#overload), a refusal may take seconds. | `test_a_frontend_that_wakes_refuses_its_backlog_at_once`, `test_an_overloaded_frontend_refuses_in_time` |
| **A pause between the last look at the clock and the write** | Linux has no write that fails after a given time. | None of 34,685 answers in 1,000 pauses, in a development build. One that is caught is late by less than its pause. | `test_a_pause_as_the_write_begins_makes_no_answer_late` |
| **A `timeout` after the first 2 KiB of a large compressed body** | It is unknown until it has been decompressed. Put `parameters` first. | The refusal took 170 to 319 ms for 15 MiB of JSON. | `test_a_timeout_at_the_end_of_a_large_compressed_body_is_kept` |
| **A pipelined HTTP/1 request,** or a stream's message with no `id` | Its response must keep its order. Use gRPC calls, or another connection. | The refusal comes with the response before it. | `test_a_pipelined_request_is_refused_in_time_behind_a_patient_one` |

## Missing classes and damaged photos
With ResNet-18, none of 67 missing classes was lost.

Of 450 JPEGs for each kind of damage, these were answered: none that was cut short and filled, none with 512 bytes missing, 4 with a hole of zeros, 6 with 100 bytes twice, and 316 with a flipped bit. With text or noise inside the stream, 10 of 400 HEICs were answered.
Of 6,000 flips in JPEGs and WebPs, 2 changed the answered pixels though a strict decoder objects to the file. They left a few bytes before a restart marker, as some webcams do in every frame.

## Ten thousand nodes
In one run of `benchmarks/large_fleet.py`, 10,000 members with 50 models shared 32 cores with an etcd whose data was in memory. `status` took 1.5 s, a rollback 3.6 s, and a rollout 26 s. In another, twenty rollouts filled 1.2 GB of etcd's default 2.1.

## The hosts of a split run
That workload took about 3 cores for a rack of 25 servers, and 4 for the frontends and clients of 8,000 queries a second. Give each host twice that, and double the frontends' hosts for `--client tailcut`. The workload was `kestrel.toml`.

## A photo's cost, and the image's size
Over HTTP, a trivial model answers a small JPEG in about 3 ms. At 12 megapixels a JPEG takes about 25 ms, and a HEIC 0.6 s of CPU, which up to four cores share if it is made of tiles.

A phone's JPEG of 12 megapixels takes about 20 ms of a quick core, and up to four share it if they are idle.

The code takes about 0.15 ms. That was the checksum after each job.

The image holds the executable and ONNX Runtime in about 70 MB, or 94 with libheif, and has no shell.

## Reconstructions that a hostile image could reach
Only reconstructions are touched: about 0.2% of answers under `workloads/slice.toml`, each marked as one.

## A small zone, in simulation
A small zone overflows by chance. With four lanes that are 70% busy and a model of 16 ms, about 3% of photos leave it. The manual now gives what real processes did.
