# 4621. Where 12,000 lines went

**The goal was missed.** Outside the kernels, `crates/*/src` was to end below the 78,778 lines of release 0.5, with all of 0.6's features. At `a6eaa934` it had 90,793, of which about 5,900 are unit tests. We looked for what could be deleted, and found next to nothing.

## By feature
Whole files were sorted by their paths, so a row is approximate. The counts are from `git grep -c ''`.

| Feature | Lines added | Lines now |
|---|--:|--:|
| HEIC and AVIF from their planes, and the checks of their streams | 1,537 | 2,420 |
| Photos and models in S3, and `tag` | 1,301 | 2,654 |
| Orders in the bundle store | 1,197 | 2,448 |
| WebP, decoding in lanes and in processes, and the rest of photos | 1,076 | 3,096 |
| One arithmetic for each version | 1,038 | 4,094 |
| The core: one scheduler, jobs on several lanes, a full network, fairness | 1,004 | 13,956 |
| Labels and configurations of bare models | 819 | 2,902 |
| JPEG | 632 | 2,120 |
| Resizing | 614 | 1,132 |
| The relay on one link, and the proxy | 513 | 4,384 |
| Running the new kernels, and bf16 | 466 | 1,742 |
| `plan`, timing for `tune`, hints and advice | 436 | 1,094 |
| Judging a canary by pausing it | 143 | 2,523 |
| A suspect input runs on the CPU | -194 | 2,458 |
| All else | 1,433 | 43,770 |
| **In all** | **12,015** | **90,793** |

Photos are 3,859 lines of the growth.

**Our wrong guess** was that the five redesigns would pay for the features. We expected the ledger, one arithmetic, the CPU for suspects and the canary's pauses to delete about 2,700 lines between them. With the relay they added 2,700. Each did delete what it replaced, but what replaced it was larger than we thought, and also has to work beside nodes of release 0.5.

## What we looked for
| Search | Found |
|---|---|
| Public methods and fields that no other crate names, made private so that the compiler lists the unused | Three accessors that only tests call. They stay. The build stopped short of `lab/bench` and the command. |
| Rust and Python names that occur once | Only fields that serde reads, fixtures and overridden methods. One field, `bundle_format`, is never read, but release 0.5 cannot parse a report without it. |
| Dependencies that no source names | None. |
| Metrics that no document, dashboard or test names | Four of 55. Operators may read them, so they stay. |
| Benchmarks whose `--help` fails, or that pass a flag which is gone | None. We did not run them to their end. |
| Code for running nodes of 0.3 or 0.4 | None: the wire speaks only the versions of 0.5 and 0.6. What mentions those releases opens what they stored. Five comments that said otherwise were corrected. |
| Runs of four or more lines that stand twice | Nearly all are signatures, constants and imports. Two were logic, each written three times: a bench's default `Setup`, and the tests' check after a flipped bit. Each now stands once. |

Splitting files ([4620](4620-tasks-cycles-and-names.md)) added about 150 lines of headers and imports, so this work raised the count.

## What could go next
| | Lines | The price |
|---|--:|---|
| Outside backends, with their comparison and their flags | 2,700 | No Triton or MLServer behind a server. |
| Our own colours for HEIC and AVIF | 1,200 | Pixels would depend on the machine's libheif again ([3121](3121-colours-from-planes.md)), and new bundles' answers would change. |
| Our own decoder of baseline JPEGs | 1,200 | Slower photos, or cmake and nasm in every build ([1540](1540-one-decoder-for-baseline-jpegs.md)). |
| `crates/objects` | 1,000 | Users would copy a bucket to a disk first. |
| Cells | 700 | No fleets of thousands of nodes ([1520](1520-ten-thousand-nodes.md)). |
| Labels in every format but JSON and lines | 400 | Users would convert their files. |
| Witnesses and precedents | 350 | Stored versions with no known answers would need a command before they serve. |
| Mixing with release 0.5: wire version 6, unmarked frames, its kinds of processor | A few hundred, by estimate | None, once 0.6 is the oldest release in a fleet. The same amount will then be needed for 0.6. |

All of these together are about 8,000 lines, so even they would not meet the goal. We would take only the last.
