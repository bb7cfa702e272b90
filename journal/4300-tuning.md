# 4300. Tuning, and the sizes of a fleet

## The problem
Getting ResNet-50 under 60 ms took a newcomer four commands, and nothing said how many machines it would need. `plan` wanted a workload file, which the wheel lacks, and gave no frontends.

## Where the sizes come from
| Option | For | Against |
|---|---|---|
| Arithmetic alone | At once | It cannot tell whether a deadline holds, or whether parity would help |
| A real fleet for each option | Everything is counted | A minute each, and loopback halves a frontend's cost. It was not built. |
| **Time the model and the photos here, and simulate** | Seconds, at any rate | The simulator is kinder than real machines, so servers are also held to 80% busy |

A large fleet is simulated as a slice of 96 busy lanes and scaled, so 120,000 a second takes as long as 2,800. The search begins at the 80% floor, where most fleets pass in one round. A frontend's work besides decoding is a line through [network.md](../benchmarks/network.md)'s figure, 0.25 ms and 0.002 ms for each kB in or out. That slope is a guess from one size of photo.

A parity model takes minutes, so one with usual times is simulated first, and the real one is made only if that saves a tenth.

## Beside real runs
[4300-sizes-beside-bench.py](4300-sizes-beside-bench.py) runs `plan` and `bench` in turns, on two lanes that are 40% busy. These are expected over measured, on two cores of a Xeon that others kept busy. One model's time drifted from 45 to 82 ms within the hour there.

| First version | Server CPU | Frontend CPU | Bytes |
|---|--:|--:|--:|
| Lite2, int8 | 0.93 | 1.09 | 0.97 |
| ResNet-50, int8 | 0.78 | 0.88 | 0.91 |
| ViT-B, int8 | 0.63 | 0.59 | 0.86 |
| ResNet-50, floats | 0.66 | 0.37 | 0.89 |

ViT at 4 and at 20 a second showed why. Each further photo cost a server 68 ms, as expected, but an idle server also takes about one inference a second, and an idle frontend 15 ms. Both are now counted. The model's time is now the median while several copies run, where it was the best quarter on one core, and second jobs add 8% where they added 4%.

| After that, one run each | Server CPU | Frontend CPU | Bytes |
|---|--:|--:|--:|
| Lite2, int8 | 0.94 | 0.67 | 0.83 |
| ResNet-50, int8 | 1.01 | 0.69 | 0.94 |
| ResNet-50, floats | 0.81 | 0.82 | 1.04 |

That second table is from a debug build on a machine with a load of 130. Both sides share its slow decoding, but the frontend's line is for a release build, so that column says little. ViT-B did not finish in the time. The three changes were not measured apart. The check is of what a photo costs: no fleet of the advised size was run against its deadline.

## Wrong turns
- The timer that I reused fed the model bytes that were all 1. As floats those are denormal, and ResNet-50 took 562 ms in place of 82. It now gets the probes' stripes.
- On two cores ViT-B seemed to gain nothing from a second, and on others it did. The two may have been one core's two threads. That was not confirmed.
- A failed run first advised only the deadline of the options that keep their answers: 1,210 ms for SigLIP in floats, when int8 took 83 ms. It now prints both commands.

## Rare classes
`tune` chooses with nobody looking, and int8 can erase a class that no photo shows, which a mean hides. So what `train` warns of, `tune` refuses, and `--mean-only` overrides that. The cost is that a tagger with an unseen tag stays in floats by default.
