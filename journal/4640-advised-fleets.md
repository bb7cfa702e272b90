# 4640. Advised fleets, run at the asked rate

**The problem.** `tune` should print servers, frontends, bandwidth and core-hours within 20% of a real run. [4300](4300-tuning.md) compared only what a photo costs, last with a debug build, and no fleet that it advised had been run.

[The script](4640-advised-fleets.py) asks `plan` for a fleet, and has `bench` play that fleet at that rate, with each server on its own core and frozen 1% of the time. A run lasts 12 to 35 s, on loopback, on four or six cores of a Zen 5. Other work kept the machine full, so the fleet had the highest priority. The photos are ImageNet's, of 122 kB, unless they are phones'. [The rows](data/4640-advised-fleets.jsonl) have every run but the first trial.

## As it was
The first three figures are expected over measured. The goal for misses is 0.1%.

| Model | Rate; deadline | Servers | Server CPU | Frontend CPU | Bytes | Missed %: simulated, real |
|---|---|--:|--:|--:|--:|--:|
| ResNet-50, int8 | 190; 60 | 4 | 0.88 | 1.08 | 0.98 | 0.09, **0.24** |
| The same | 220; 60 | 5 | 0.98 | 1.20 | 0.99 | 0.05, **0.16** |
| MobileNetV3, int8 | 900; 40 | 4 | 0.95 | 1.71 | 1.05 | 0.005, 0 |
| ResNet-18, int8 | 450; 25 | 5 | 0.82 | 1.36 | 0.90 | 0.05, **0.79** |
| The same, phones' photos | 200; 150 | 2 | 0.84 | 0.98 | 1.05 | 0.004, 0 |

A job took 1.07 to 1.26 times as long as `plan` had timed it in a loop, probably for its colder caches. The search stops at the first fleet that passes, so any shortfall shows. With jobs 15% longer, the simulator gives the first row 0.14% in place of 0.07%, and the fourth 0.14% in place of 0.02%.

| Option | |
|---|---|
| Hold servers to less than 80% busy | The fleets that failed were 63% to 70% busy, and large ones would pay for nothing. Not built. |
| Simulate with `--stolen 0.02` | It sets a floor that no number of servers lowers ([4001](4001-the-simulator-beside-real-runs.md)). Not built. |
| Time the model in a real server | It is the true figure, and needs a fleet for each option. Not built. |
| **Take jobs to be 15% longer than timed** | Chosen. It mends the CPU and the simulation at once, and `--model-ms` gets no such margin. Fleets are up to 15% dearer. |

## With that margin
These runs came after it was chosen, with new seeds. Only three servers fitted, so each rate is the highest that we tried for which `plan` advised three.

| Model | Rate; deadline | Server CPU | Frontend CPU | Bytes | Missed %: simulated, real |
|---|---|--:|--:|--:|--:|
| Lite2, int8, with parity | 340; 60 | 1.05 | 1.61 | 1.01 | 0.02, **0.22** |
| The same | 289; 60 | 1.14 | 1.32 | 1.03 | 0.03, 0.06 |
| ResNet-18, int8 | 107; 25 | 1.14 | 1.37 | 1.03 | 0.03, 0 |
| ResNet-18, floats | 61; 150 | 0.92 | 1.25 | 1.03 | 0.04, 0 |
| MobileNetV3, int8 | 469; 40 | 1.12 | 1.42 | 1.06 | 0.01, 0 |
| ResNet-50, int8 | 90; 100 | 0.94 | 1.16 | 1.03 | 0.07, **0.18** |
| *Lite2, while other work of the same priority ran* | 245; 60 | 1.16 | 1.12 | 0.93 | 0.06, **0.69** |
| *Phones' photos, with one core for both frontends* | 150; 150 | 1.53 | 1.54 | 1.07 | 0, **2.0** |

The first six missed 24 of 30,710 photos, which is 0.08%, and the five before the change 71 of 29,621, which is 0.24%. They are not the same fleets, and a run has so few stalls that one decides it. So **the margin is borne out for CPU, and only suggested for misses.** In the last row the frontends lacked a core that was advised, all misses were `decoding`, and the model had been timed at 6.9 ms in place of 4.1.

- **Frontends' CPU is overstated on loopback,** by 8% to 71% for small JPEGs. The same line gives 0.92 and 1.09 of [twelve machines](../benchmarks/network.md), and 1.5 of [those behind proxies](../benchmarks/kestrel.md). A frontend spends less on a photo the more it gets at once, and more on a real network. A line with a larger fixed part gave 0.78 to 1.31 on seven of these points, but was too low on the real machines. We kept the one that errs high. The 0.67 to 0.82 of 4300 did not recur with a release build.
- **The machine's other work decides more than the margin.** ResNet-50 was timed at 10.6 to 24.6 ms within the hour. For ViT-B, the deadline that one run advised failed in the next, as its time had gone from 40 to 59 ms. `tune` now warns if the machine is busy as it begins.
- **Small fleets keep their servers of one core.** In simulation, ten of them 1 ms away get 1.12 jobs for a photo, where `plan` counts 1.08. Five of two cores get 1.04, and three of three cores miss 0.3%.
- **A wrong start.** A trial on shared cores missed 4%, and the first two rows 17%. For those, the other work was of the idle class, but in other scheduling groups, so it did not yield.

## Odd input
Ctrl-C at three stages, an `--out` that holds a bundle, and a deadline of 3 ms each lost nothing, and the hint for a shorter deadline worked when pasted. The README's `up`, `train`, `deploy` and `rollout` worked, with `--minutes 1`. These were mended:

- Empty, cut and misnamed photos were skipped in silence. They are now counted, and one is named.
- With 135 files, int8 was refused for an agreement of 93.5% on 46 photos, and the only hint was to ask for less. `tune` now says when its interval cannot tell.
- A closed terminal left the drafts behind. SIGKILL still does.
- Without AMX, bf16 took 48 s of a run of 215 to prove six times slower than floats. It is skipped.
- Folders of thumbnails count as photos and would shrink the network's figure, so the mean size is printed.

MobileNetV3 in int8 kept 98.6% of its labels on one clear example of each class, and 95.5% of 1,000 photos of the validation set. We suspected the measure, but ONNX Runtime alone gave 98.7% on the first set. The photos must be like the uploads.

## The goals of this work

| Goal | Result |
|---|---|
| Bandwidth within 20% | Met: 0.90 to 1.07 in thirteen runs, for the bytes between nodes. |
| Servers and core-hours within 20% | **In part.** A photo's CPU is 0.92 to 1.14. Two fleets in six missed over 0.1%, and we did not search for the smallest real fleet that holds. None had over five servers, or jobs on several cores. |
| Frontends within 20% | **Missed,** on the safe side, as above. |
| ResNet-50 in five minutes | Met: 173 s with its download and export, on four busy cores. |
| `tune` works from the wheel | Met, with the extra `tune` alone and ResNet-18 as ONNX. |
| Hints work when pasted | [4301](4301-hints.md) has the test. [4641](4641-zero-shot-labels-timed.md) mends one more. |
| Zero-shot labels match on 99% | 300 of 300 ([4302](4302-zero-shot.md)). Real CLIP weights were not tried. |
| New labels in seconds | **Missed:** 10 s to read 30, 38 s to a stored version and 82 s to an answer ([4641](4641-zero-shot-labels-timed.md)). |
| A bucket keeps a fleet as busy as a disk | 18.7 to 19.9 s, against 18.5 ([4350](4350-photos-in-a-bucket.md)). Real S3 was not tried. |
| No CUDA unless asked | **Missed** for `hub` and `train`, since a wheel cannot name an index. `tune` takes 0.4 GB ([4352](4352-installing-without-cuda.md)). |
| The wheel and a git URL tag a photo | Met ([4352](4352-installing-without-cuda.md)). |
| The release workflow | **It has never run.** Its Arm jobs would have failed, which is mended ([4642](bugs/4642-it-did-not-compile-for-arm.md)). |
| `/openapi.json` | 22 operations and 3,619 made-up cases pass ([4351](4351-openapi.md)). |
| Popular photos | **Not built.** There is no cache of answers, and single photos are not even hashed on the embedded runtime. Equal rows of a request, and one tenant's copies on a backend or under suspicion, already share three jobs and their first output ([1821](1821-jobs-under-way-count-like-reports.md), [1830](1830-copies-cover-each-other.md)). |
