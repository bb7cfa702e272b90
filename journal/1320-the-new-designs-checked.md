# 1320. The new designs, checked

This was an independent check, which wrote none of the product's code. It ran on ten cores of a busy machine, with a load average of 35 to 140, on release builds without LTO.
No failed check was repeated on the same build to make it pass. **It made thirteen finds, one of which let a withdrawn version serve again. After the mends, only late refusals still break a promise that it tried.**

## What was promised, and what happened

Each scene had a real etcd, and clients that compared every exact answer with ONNX Runtime's. Nodes were killed, paused, cut off and replaced. The first runs were on `781daaa`, or for the last two rows on `c1557e8`.

| Promise | What broke it | `7f21f53` | `e6b7528` |
|---|---|---|---|
| A withdrawn version stops answering | etcd was wiped while a rolled-back version was mirrored. A frontend that was cut off gave 348 answers from it, and did not stop. | None after the wipe | None |
| Nodes serve on through a restore | The backup had other defaults, and the servers were cut off. All 1,391 queries were refused until they reached it. | None refused | None refused |
| Nodes serve on without etcd | A frontend that had lost it 75 s before the rest refused 490 queries. | None refused | None refused |
| A server reproduces the known answers | A frontend of `7f21f53` erased them during a rollout, and a wrong server then loaded the version. | | It is kept out |
| Killed processes need no attention | `rollback` failed for a killed frontend and a server that was killed during an outage of etcd, or before it had joined. | | It succeeds |
| Orders hold, or fail and say why | After a wipe that no node had seen, `undeploy --force` hung, and `configure` succeeded without effect. | | Both fail, with the cause |
| A cached bundle loads | Known answers that were recorded later were not cached, so a restart needed the bundle store. | It loads | It loads |
| At most a fifth is fenced | More servers can start on a fenced machine. | | Now stated as a limit |
| A damaged JPEG is refused | Of 50 that had text in place of their second half, 24 were answered. | None | None |
| Labels name the right classes | `cat 2` and `2-cow` were taken in the order of their lines, and a column of counts for the classes' numbers. | | Refused |
| `Content-Digest` is checked | It is not if a proxy passes the request to a frontend of `7f21f53`. | | Not tried again |
| A share holds once the command returns | A frontend that was cut off gave 136 answers from the canary after `rollout canary 0`. A sleep in its test hid that. | | None |
| The audit makes no false report | Amid a backlog, a frontend that wakes refuses 20 kinds of bad request as `deadline`. [The audit](1302-the-audits-one-mistake.md) excused three of those. | The same 20 | Mended in `58bc9dc` |

These held:
- **Orders after dozens of deaths** (seed 977375, on both commits). With 40 nodes killed and replaced, all 20 commands succeeded. Of 193,101 and 130,122 requests, none was answered wrongly or by a withdrawn version.
- **The same with both releases mixed,** and nodes drained (seed 311039, on both commits). None of 153,541 and 111,939 was either. `configure` failed all four times for a frontend that was cut off, as the manual says.
- **Fences** outlived a restore and a wipe. A server that was still wrong after `unfence` was fenced again, and one that slept through `unfence` served again.
- **Photos.** Whole files of 27 kinds were answered, and within three levels of Pillow where that reads them. A mean or a deviation on the wrong scale was always refused.
- **`--mirror`** reported 129 of 150 for two recipes of ResNet-18, which is what clients that pinned each saw.
- **`Content-Digest`** was judged rightly in 80 cases over HTTP, at a frontend and a proxy. It was not tried over gRPC.
- **Backed-up streams.** Of 500 on 250 connections, the 386 that were accepted lost nothing, with a long `--read-timeout-ms`. With the default, 34 to 80 lost their connections, and 86 on `7f21f53`.
  That was our slow client, which had left them unread for over 20 s in the run that we timed. From 93 to 184 were refused as they opened, against 66 on `7f21f53`.

## The restated tests

The 128 tests that had gone by `c1557e8` were compared by name with the lists that came with those changes, and the successors were read. Five checks were weaker without need, and are now as strict. One was the sleep above.
The audit excused four more flaws with no patient request for each. The spot checks' test no longer bounded further opinions, the seeded test of rechecks no longer lost a link alone, and a test of unreadable EXIF had no successor.

Some are weaker by design. A majority that is wrong alike can get a sound server fenced, and a server that returns is no longer tried again on its old input. A backend may mislabel one answer in 20 and not one in 10 before all are compared.
`test_bulk_clients_keep_their_connections` needs its long timeout, and is stricter than before. Each test that passes `--no-known-answers` needs it for its model to reach a server.

[The one unexplained failure](1260-memory-is-reserved-before-it-is-promised.md) stays so. We read the ways in which a door closes a connection without a response. Each needs a crowd, a drain, a long wait or an error on the socket, and that test has none.

## The outside checker

**It failed on P17 alone, both times.** No request was dropped, answered twice or answered wrongly, and no withdrawn version answered. An audit shared the cores for most of the second run.

| Commit | Seed | Requests | Late refusals in overload | On waking | Saturated gRPC | A flood of photos |
|---|--:|--:|--:|--:|--:|--:|
| `14e427a` | 253639 | 642,309 | 19,995 | 7,577 | 686 | 3,611 |
| `e6b7528` | 986895 | 662,167 | 23,223 | 19,814 | 0 | 0 |

## The review's reproductions

Of 113 on `14e427a`, none shows its bug, 107 pass, and **six cannot tell.** Two of those are the same as [before](bugs/510-the-promises-checked-after-the-mends.md#the-reviews-reproductions).
Four play a proxy with frames that have no checksum, which a frontend no longer takes. Two passes showed nothing: one opens such connections too, and `deploy` now refuses the other's endless model.

Copies of all eight pass on `e6b7528`, with no looser verdict. Five send checksums, one passes `--no-known-answers`, and two have the earlier changes. Nobody else has checked them, and they were not run on a commit that has the bugs.
Four other scripts were given `--resize squeeze` beforehand, which was the default. We read those, and they are as strict.
