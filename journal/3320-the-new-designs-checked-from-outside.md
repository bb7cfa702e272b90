# 3320. The new designs, checked from outside

An independent check tried to get a wrong answer from one arithmetic for each version, from suspect inputs on the CPU, and from the new readers of labels and pixels. It used development builds on one busy AMD machine with AVX-512 and VNNI, and hid features from it to stand for AVX-512 alone, AVX2 and SSE. Every exact answer was compared with Python's onnxruntime, run as each of those four.

## One arithmetic

It made 19 small networks with random weights, and gave them 300 crops of real photos. They were floats, fp16, top-5, argmax, boxes in pixels, PyTorch's int8, and ONNX Runtime's: QDQ and QOperator, signed and unsigned, dynamic, and 4 or 8 bits by blocks. Fleets had three to six servers and two frontends, and versions that 0.3, 0.4, 0.5 or this release had stored. There were about 345,000 requests of four rows, and 200 kills, restarts, upgrades and freezes.

| Found | Size | State |
|---|---|---|
| The first upgraded server was outvoted by two of 0.5 that saturate | A sound machine was fenced | Mended, and run again |
| A new frontend used saturating servers that 0.5's frontends kept idle | 1,688 of 6,792 exact rows were off, by up to 16 of 25 | Mended, and run again |
| QOperator with signed activations did not load on AVX2 | Its deploy failed | Mended, and run again |
| Floats in the hundreds were let differ by 1e-5 of the largest | 36% of rows were 1.7e-3 off | Mended for new answers. Older versions need `record-answers` |
| An upgrade left a float top-5 model on one server of five, and on none once that died | Every query was refused until a restart | Mended, and run again |
| In a cold start, servers chose two precedents for an older version | 3 of 12 starts gave answers 0.1 apart, and fenced sound machines | Mended: none of 12 |
| A precedent was replaced while its servers were frozen, or lost with etcd, and they served on | Answers were 0.1 apart, and up to four of five sound machines were fenced or suspended | Open when this was written. `record-answers` avoids it |

**All but two of these were in versions that an earlier release had stored.** A version that was deployed with its servers running had one answer on every processor, with one thread or two, once those two were mended. A server whose outputs were 0.001 off was fenced after 17 and 21 wrong rows, and one that rounds upwards never loaded.

What remains by design: while a version that 0.5 saturated is upgraded, the two releases' servers answer differently. Scores with a step may move to those of the oldest processor. A model with a step that is deployed from a newer machine, before its older servers have started, stays off those.

Beside background jobs of some seconds, 25 of 1,171 jobs had a spot check. Release 0.5 had 18 of 1,104 in the same scene, so this shows the rate, and hardly the old fault.

## Suspect inputs

Six or eight stand-in backends ran behind three frontends and a proxy, with and without sampling, beside nodes of 0.5, and once with an int8 model on mixed processors. Inputs crashed them, hung them, or drew a 500 or NaN. They were also killed, paused, and restarted with other weights.

**Of about 400,000 requests, none got a wrong exact answer or NaN, and none came over 50 ms late.** Reconstructions were not computed again. One request never ended all six backends, though eight at once could. An input that was sent once a second cost at most four backends by default. It once cost five under `--backend-sampling`, which was mended: ten more inputs cost four each. It also once cost five in a fleet that was half 0.5, which stays.

Two alarms were the rig's own. Its list of good images took in the harmful ones. And a backend that sent `SIGSTOP` to its process, and not to its thread, answered before it stopped when the machine was busy, so one input seemed to hang all eight.

## Labels, graphs and pixels

Of 41 files of labels, 16 were served with another column in each name, and eleven of those are now refused. **Names have spaces and colons too, so a table needs more than one of those to show itself:** three cells, padding, a number behind a colon, or two numbers or ids at a line's ends. Reading such tables by their columns lost, since `Boeing 747 400` has no grammar. That name is now refused if most lines are like it. Lines such as `cat 500`, `70 cat` and `/m/011k07 Tortoise` are still taken whole, and so is a comment that makes the count right.

A model's own scaling was not seen inside a function or a branch, so it got its configuration's too. The same walk now enters those.

On 60 real photos and 114 files made from six of them, the three new filters gave the very pixels of OpenCV 5.1 or Pillow, through a running frontend. AVIFs, in four subsamplings and both ranges, were within two levels of Pillow's.

## Not tried

Real Intel or Arm processors, another release of ONNX Runtime, a secured fleet, cells, a real Triton, parity models in int8, rollouts during these faults, HEICs, and a failing hub. Preprocessing inside a loop has no test.
