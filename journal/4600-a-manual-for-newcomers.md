# 4600. A manual for newcomers

**The problem.** A review found that the manual read like case law. [Two](1580-a-shorter-manual.md) [earlier](1880-a-manual-of-tasks.md) rewrites had made it shorter, and each fix since had added a sentence. Many sentences needed the one before them ("So it is if..."), and terms such as *precedent*, *order* and *smaller job* were explained only in `ARCHITECTURE.md`. Several figures were from releases 0.1 to 0.3.

## Options

| Option | For | Against |
|---|---|---|
| Shorten it again | Less to read | That is how it became terse. What is left to cut is limits that are still true. |
| Move the exceptions to the journal | Short pages | An entry describes its own commit, so nobody would keep them true. |
| **Open each section with what to do, and put its exceptions in a table** | A reader can stop after the first lines, or look one case up | More words |

We also split four pages that each held several topics, and added a glossary. `docs/` grew from 31,800 words to about 35,900, counting the tables' bars. The changelog shrank from 8,280 to under 5,000, of which over half is the steps for upgrading. The earlier releases' lists are in [4602](4602-what-earlier-releases-changed.md), and the old figures in [4601](4601-figures-that-left-the-manual.md).

## How it was checked

Every flag was looked for in `--help`, and every metric, variable, field and test name in the source. Limits and times were read beside the crates' constants. The commands for a first fleet, photos, albums, the Python clients, the proxy, rollouts, a mirror, `tag`, `tune`, `plan`, `train` and `eval` were run as written. Those for etcd, S3, Docker, Helm and Triton were not run again, apart from the recipe for backups.

Few facts were stale. The list of what the kernels run left out transformers and bf16, and the share of traffic that leaves a small zone was the simulator's 3% where real processes gave 9%. One known issue was of code that is gone ([2301](bugs/2301-two-tests-that-failed-at-times.md)), and one expected failure had no row. The run also found that a query for a model that is still loading is blamed on a stalled server.

## Parity models measured again

The manual's table of agreement was from releases 0.2 and 0.3, before int8 ran on our kernels. These are single runs of `train` with its defaults and then `eval`, with the program of `a6eaa934`, on two cores of a Zen 5 that other work shared. The photos were five of each class from ImageNet's validation set: three for training, and two for `eval`. EfficientNet-Lite could not be downloaded there.

| Model | `train`, minutes | Parity model | Members and tile | Time | Agreement % | Top-1 %: model, rebuilt | Calibration error |
|---|--:|---|---|--:|--:|--:|--:|
| `microsoft/resnet-50` | 8.5 | Its own weights in int8 | 4 of 224 | 0.84 | 97.8 | 80.3, 80.1 | 0.009 |
| | | | 4 of 160 | 0.48 | 88.0 | | |
| | | | 1 of 224 | 0.22 | 97.8 | | |
| `timm/resnet18.a1_in1k` | 6.8 | Its own weights in int8 | 4 of 224 | 1.13 | 97.3 | 72.2, 72.2 | 0.007 |
| | | | 4 of 160 | 0.61 | 78.2 | | |
| | | | 1 of 224 | 0.32 | 97.4 | | |
| `timm/mobilenetv3_large_100.ra_in1k` | 14.9 | Fine-tuned, in floats | 4 of 104 | 1.21 | 63.9 | 77.0, 57.3 | 0.045 |
| | | | 1 of 224 | 1.04 | 91.5 | | |
| | | | 1 of 128 | 0.52 | 73.7 | | |

**The old table's range of 83% to 98% was no longer typical at either end.** On our kernels a ResNet in int8 is three to five times as quick as in floats, so four whole photos fit the budget. But whoever gains that much should serve int8 itself, and is then left with [4252](4252-parity-for-a-model-in-int8.md)'s 66% to 80%. MobileNetV3 had only some 700 steps of fine-tuning, and `train` found that int8 did no better in the same time.
