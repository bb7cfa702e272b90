# 5700. The known bugs of 0.6, row by row

An independent review listed the bugs of `db498c4a` by cause, with a reproduction for most. This is what has become of each row, and of what independent tests have found since. Rows such as RW11 were already admitted in our own documents. A number is an entry of this journal or of [its bugs](bugs/README.md). [The README](../README.md#known-issues) lists what is open.

"No fix" means that the entry argues that none is possible, and "not reached" that no fix was built.

## The tests

| Row | What | State | Entries |
|---|---|---|---|
| T1 | Tests froze a server at random | Fixed | 5503, 5600 |
| T2 | Tests fail without AVX-512, or without git's history | The known causes are fixed. Some files ran on an imitation of AVX2, and the whole suite has run neither so nor on a real one | 5107, 5424, 5500 |
| T3 | Tests that were loosened, or fail at times | Each was checked, and some restored. Two still pass if any of several tries does | 5600, 5650 |

## Lost data

| Row | What | State | Entries |
|---|---|---|---|
| L1 | A spare etcd takes the live fleet back; restores are undone | Fixed, with RL1. RL3 now fails and loses nothing. RL7: no fix | 5201, 5210, 5252, 5256 |
| L2 | Commands undo each other, or drop a version's arithmetic | Fixed | 5104, 5200 |
| L3 | The ledger's place is guessed | Fixed, with a removed ledger (RL6). An older ledger put back: no fix | 5202 |
| L4 | One copy of fences, and of some orders | Fixed, with RL2 and RL8. RW11 is fixed for a wipe of etcd, and **open for an old disk,** where a fix was tried and left out. RL4, RL5, RL9, RL10: no fix | 5205, 5210, 5250, 5254, 5330, 6405 |
| L5 | The audit log, `tag` and `train` | Fixed, but for a `copytruncate` that stalls for a minute, and lines that 0.6's `tag` wrote | 5340, 5418, 5419 |

## Wrong answers

| Row | What | State | Entries |
|---|---|---|---|
| W1 | The parity model's output leaves as exact | Fixed | 5000 |
| W2 | A graph is optimised twice | Fixed. A stored version changes at `record-answers` | 5100, 5101 |
| W3 | Arithmetic is shared on trust | Fixed, with RW3 to RW6 and RW31. RW16: no fix. RW17 is fixed, after a `sync` if servers may not write the bundle store | 4150, 5102, 5107 to 5109, 6402, 6411, 6413 |
| W4 | A rollback does not take effect | Fixed, with RC8 and RC19. RD35 stays, since stopping at once would lose queries. RW10 is unchanged | 5203, 5251, 5255, 5501 |
| W5 | Wrong servers stay | Fixed, and RW12 for idle fleets. RW8, RW28 and RC25 to RC27: no fix | 5107, 5300 to 5304, 5320, 5507 |
| W6 | An album drops a photo | Fixed | 5305 |
| W7 | Classes get other names | Fixed, with RW21. RW20 and RW22: no fix, so one reproduction still shows | 5400, 5410, 5506 |
| W8 | Reconstructions mislead | Fixed. RW26 stays between cells. RW24: no fix for the first ones, and a quicker test was not tried | 5001, 5310, 5311, 5414, 6403, 6406 |
| W9 | A command reports an old disk's outcome | Fixed, with RC44 | 5204 |
| W10 | The model gets other pixels | Fixed, with RW2, RW14 and RW15. Versions of 0.5 keep libheif's colours (RW19), and premultiplied alpha is as near the photo as Pillow's | 5401, 5411 to 5413, 6405 |
| W11 | Two exact answers in an upgrade | Fixed, with RW1. RW7, RW18, and fleets of 0.5 on several kinds of processor: no fix | 5100, 5103, 5107, 5150, 5151, 6405 |
| W12 | `train`, `survey`, `eval` and the mirror | Fixed | 4301, 5415 to 5417 |
| Others | RW9 and RW30 are behind flags. RW23, RW25 and RW27 have no fix. RW13 is fixed for invalid files. RW29 is fixed on etcd | RW32 and RW33: no fix | 5107, 5201, 5401, 6405 |

## Outages, and the rest

| Row | What | State | Entries |
|---|---|---|---|
| C1 | A brief fault lasts | Fixed. Full memory and killed loaders are simulated for the frontend alone, and are not in the audit | 5002, 5010, 7007 |
| C2 | A model's servers are never found | Fixed | 5004 |
| C3 | Costs that grow with the fleet | Fixed. RC9: no fix. RC45: not reached. A fleet of full size came through five faults at a low rate | 5105, 5306, 5310, 5311, 7560 |
| C4 | Many priorities | Fixed | 5003 |
| C5 | Albums escape a batch's guards | Fixed. An album shares a batch's memory, writing and deadlines, and not its whole path | 7301, 7304, 7402, 7653 |
| C6 | Limits on processes and memory | Fixed, and RC32 for small connections. RC31: no fix. RC46: not reproduced | 7303, 7306, 7307, 7311, 7650, 7651 |
| C7 | A passing fault in a load | Fixed, but a brief lack of memory still stops a rollout. RC28 is fixed once a precedent is set. RC15: no fix | 7101 to 7105, 7111, 7114 |
| C8 | A harmful canary is promoted | Fixed, but for harm that no request meets. RC20, RC22: no fix | 7200, 7201, 7305, 7654 |
| C9 | The ledger stops fleets | Fixed. RC10 stays for a new term of etcd. RC30 is fixed for the fences only | 5203, 7227, 7233, 7500, 7604 |
| C10 | Needless refusals | Fixed, with RC3 and RC42, but not for hasty queries, a full backlog, sampled backends, or two servers of one lane. RC2, RC23: no fix | 7002 to 7004, 7110, 7226, 7403, 7505 |
| C11 | Ordinary files are refused | Fixed, with RC36 and RC37. RC33, RC35, RC38, RC39: no fix | 5305, 5413, 5415, 7409, 7414 |
| C12 | Leftovers, the chart and the tap | Fixed, with RC12 and RD44. RC43: not reached | 7106, 7111, 7406, 7407 |
| X1 | One tenant shuts out another | Fixed for CPUs' lanes and for memory. **Not reached:** pools that are placed apart, accelerators' lanes, a proxy's threads, RD13 | 7000, 7001, 7300, 7302, 7505, 7652 |
| X2 | The admin token | RS1 is fixed for nodes and commands, and etcd's own password has no fix. **RC17, RC18: tried and undone,** since going back to 0.6 lost a rollout | 7210 to 7212, 7600, 7602 |
| X3 | A node's key | **RS3: tried and failed.** RS2: no fix | 7240 |
| X4 | Neighbours' weights and photos | RS16 is fixed. RS9 is fixed for local folders only | 7109, 7400, 7401 |
| D1 | Late refusals | RD18 and RD25 are fixed, and RD33 for compressed bodies. **RD2: tried and undone.** RD3, RD22 to RD24: no fix. RD4: not reached | 7310, 7501, 7550 |
| D2 | Alerts | Fixed, with RD43. Three faults were tried in a real Prometheus, and the others with promtool | 7404, 7405 |
| D3 | Racks in cells | Fixed for groups of up to seven. RD36: no fix | 7005 |
| D4 | Hints and documents | Fixed, but for one hint of `status` and one disagreement. Eight promises stay weaker with no attempt | 7413, 7570 |
| S1 | Deadlines at the limits | Most goals are missed | 6050 |
| Others | RC29, RC40, RC41 | No fix | 7111, 7240 |

Many open rows have no expected failure yet.

## What independent tests found since

Three tests at `bcf0bbb2` made 23 finds, nearly all in work that was never released. Three more then tried the fixes, and made 22. A later one tried the fixes from 6400 on, and made five. The finds from `ed0c19fc` on are [below](#finds-since-ed0c19fc).

| Find | State | Entries |
|---|---|---|
| 0.6 and this code misread each other's jobs | Fixed | 5500 |
| An upgrade overwrote precedents, and shut out older servers | Fixed | 5103 |
| A model in a bucket took another's weights | Fixed | 5420 |
| A HEIC with a lost slice was answered | Fixed | 5411 |
| A proxy's one link was held up, in four ways | Fixed | 5502 |
| A job on several lanes shut others out, in three ways | Fixed | 5504 |
| A mirror spread an input that hangs | Fixed | 5312 |
| A rolling update emptied a model, in two ways | Fixed | 5505 |
| One odd server took a version | Fixed | 5106 |
| `tag` stopped, in two ways; the Python client guessed a deadline; `tune`'s commands; `--refill` | Fixed | 5200, 5421 to 5423 |
| A server that was cut off kept its scores through `record-answers` | Fixed, but for nodes of 0.6 and pairs that the command cannot reach | 5152, 6401 |
| After a change of ONNX Runtime, a rollback or a restore fails, and `up` waits | The rollback's hint is fixed. The rest: not reached | 5106, 5107 |
| The fixes for labels, `survey` and forms broke six cases | Fixed | 5305, 5410, 5416, 5506 |
| Servers of 0.5 and 0.6 gave a second answer, in two ways | Fixed | 5150, 5151 |
| An empty etcd took the wrong orders, in four ways | Fixed | 5252 |
| A rollback went by an overruled record; plain `sync` undid a restore | Fixed, for a disk from before a restore too | 5253, 5256, 6404 |
| Fences were lost by a move or a restore | Fixed | 5254 |
| The cached way back lacked new answers | Fixed | 5255 |
| A wrong machine cleared itself at a new frontend, or by leaving | Fixed | 5507 |
| After a wipe, a deploy to a second bundle store begins a new fleet | Fixed, also after `--if-new` and after a trial | 5252, 6400, 6410, 6414 |
| A precedent's second copy was missed in a folder that was not mounted, and left behind by a move | Fixed | 6411, 6413 |
| A bundle store that was moved whole lost its known answers | Fixed | 6412 |
| Frontends of two releases do not share failed inputs | Fixed. Our fix had caused it | 5310, 6403 |
| A backup from before a move leaves two ledgers with one id | Only if the old place lost its orders too: no fix | 6405 |

### Finds since `ed0c19fc`

Three tests at `ed0c19fc` made 34 finds. Three more tried the fixes and made 18, and a last two made 11. **No such test has tried 7114, 7505, 7600 to 7604 or 7650 to 7654.**

| Finds | State | Entries |
|---|---|---|
| A wrong machine cleared itself or answered alone, in three ways; a large tie never ended | Fixed | 7225, 7234, 7235 |
| Orders were lost or undone through copies, moves and restores | Fixed, but for new nodes on the disk from before a restore, and a move that never reaches the old place | 7220 to 7222, 7228 to 7232, 7236, 7237, 7603 |
| A version's scores changed or came back | Fixed | 7104, 7114, 7223, 7224, 7502, 7503, 7505 |
| One large query took a server out, in two ways; two loads needed a store | Fixed | 7103, 7105 |
| Labels, numbered folders, `tag --moved`, the mirror, the Python client's albums, EXIF, TLS and `output=` | Fixed, but for a repeated heading | 7305, 7308, 7312, 7408, 7410 to 7412, 7415, 7416, 7505 |
| Frontends' steps of a secured rollout broke the way back, in two ways | Undone | 7600 |
| Late refusals first left no answers | Undone | 7550 |
| Our other fixes for the fleet, servers, memory, albums, look-ups, photos, the pace and tenants caused more bugs | Fixed, but for padded arithmetic JPEGs and the first term after a restore with an old cluster token | 7114, 7505, 7601, 7602, 7604, 7650 to 7653 |
| A busy tenant on another pool; a full backlog in a pause; a wipe just before the upgrade | Not reached | 7505 |

## Leads

- With 200 frontends and 12 servers on one core, more sound queries were refused beside failing ones than before ([5310](5310-failed-inputs-travel-on-the-links.md)). That needs a quiet machine.
- A sound canary that needs several lanes only borrows them until it is timed, and may be rolled back.
- The copy of the fences drops acquittals, and its retry can wait 300 s.
- The search for a model's servers opens 8 links a second, and each is told up to 16,384 failed inputs.
- An idle check cannot be stopped inside one long operator, and may delay a query on a server of one lane.
- A tiny `val` makes a tiny sample for `train`.
- A raw tensor that begins as a JPEG or a GIF does was once refused as a damaged photo.

## Tests that failed once

- `test_a_flood_ends_no_server_and_costs_another_tenant_little[hangs]` got 3,987 answers of 4,000, and needs 3,997. The machine had three runnable threads for each core, and all 13 refusals named the frontend's own pauses or its socket. On cores of its own it got 4,000 in nine runs of nine. It is unchanged.
- `test_nor_does_a_server_that_is_killed_before_it_joins` had its order fail, under a like load. A process that dies with bytes unread resets its links, and only an orderly close proves an end. That cause is from reading. The test now waits until nothing is unread, and nobody else has checked that change.
- `test_generated_requests_get_what_is_described` failed inside Hypothesis, whose smallest float was 0. An earlier test in its process had trained from scratch, which has the thread flush such floats to zero. So it depended on which process got which tests. Each test now begins with that off.
- `test_undeploying_a_model_lets_its_queries_finish` searched the caches recursively while nodes removed a bundle, and entered a folder that had just gone. It now looks at each node's copy by its path.

Two later changes were read by someone other than their author. `test_hints.py` follows the `rollout start` that `tune` now prints, with the same assertions. The late join uses weights of 7 bits for versions of 0.5 and 0.3, which is weaker, and forced, since those keep their saturated sums.

## The reproductions

Those of the lost data, the wrong answers, C1 and C4 ran again on the last code. One showed its bug: labels that 0.5 misread (RW20). Three cannot set themselves up, two for want of `sync --restored` and one for want of AVX-VNNI. Their mended copies ([5650](5650-an-independent-check-of-changed-tests.md)) show nothing. Those of C2 and C3 ran only beside their own fixes. The full `make audit` has not run on this code.
