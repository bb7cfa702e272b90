# 4641. New zero-shot labels, timed through to an answer

**The goal** was that new labels make a new version in seconds, with no new export. [4302](4302-zero-shot.md) built that, and did not time it. **No export is made, and the labels take seconds. A served answer takes over a minute on a busy machine,** since each version is a whole bundle of 372 MB.

These are single runs of SigLIP-base in floats, on four cores of a Zen 5 that other work kept full. `tailcut up` ran five servers and a frontend on the same cores.

| Seconds | 4 new labels, before | 30 new labels, after | 20 known labels, after |
|---|--:|--:|--:|
| Ask the hub, and find the export | 3.3 | 1.4 | 1.3 |
| Read the new labels | 24 | 8.3 | 0 |
| Make, try and store the bundle | 28 | 28 | 29 |
| Six nodes fetch and load it | 40 | 43 | 35 |
| The canary | 10 | Skipped | Skipped |
| **To the first answer** | **106** | **82** | **65** |

About 11 s of the first column's 24 were Python compiling PyTorch, which that environment did at every start. So the next table is the fair one.

## Reading labels
PyTorch spread each label over all cores. Its threads wait for each other after every operator, so one that had lost its core held up the rest.

| 19 labels after the first | Seconds | CPU of the whole process, s |
|---|--:|--:|
| Four threads for each label | 48.8 | 102 |
| One thread, and one label at a time | 3.6 | 9 |
| **One thread for each label, and four labels at once** | 2.0, 1.6 | 10 |

All three gave the same bits. Batches were not tried, since a label's row must not depend on its neighbours. An idle machine was not measured, and should gain far less.

## What is left
We first blamed the new layer for the 28 s, and it takes one. The rest is what any model of that size costs `deploy`: the runtime opens it several times, it is run for its known answers, and it is written, synced and read back. Over half of that CPU is the kernel's. Each step guards a stored version, so we left them.
Seconds to a served answer need versions that share their weights, in the store and in a server. That is 4302's first option, and a new format of bundles.

## Two hints
- A list of another length changes the output's shape, so both rollouts that `deploy` printed were refused. It now says what has changed, and prints the command with `--new-tensors`.
- `deploy` compared the model with 60 ms while the frontends ran with `--deadline-ms 2000`, and advised a "longer" deadline of 1,060. The store does not hold that flag, so `deploy` now only says to ignore the hint in that case.

## Files of labels
Thirteen files were tried as people save them. A byte order mark with CRLF, bare CRs, blank lines, bullets, numbers, quotes, trailing commas and a spreadsheet's CSV gave the right labels. UTF-16, Latin-1, RTF, a repeated label and an empty file were refused with their cause, and nothing was stored.
