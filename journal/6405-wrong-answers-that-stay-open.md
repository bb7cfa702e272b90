# 6405. The wrong answers that stay open, and why

## Nodes that an old disk has never heard of (RW11)

A frontend and a server join, and are cut off. etcd then gets a disk from before they came, and confirms a withdrawal that they never hear of.

| Option | Result |
|---|---|
| Doubt every withdrawal once an order has been put back or a backup restored, as after a wipe | Built ([the patch](6405-doubt-after-an-old-disk.patch)). It mends the case in which an order was lost too. But 13 of the 100 tests of lost orders and restores that ran then failed, and none of them cuts a node off. Each lost write would fail every rollback until `--forget-absent`. |
| List the running processes in the ledger, and doubt only if etcd lacks one | Not built. It has no false alarms, and misses every node that came after the last order. |
| Have nodes write to the bundle store | Not built. It would be sound, but nodes may only read it in the fleets that most need it. |

If no order came between the disk and the loss, etcd and the ledger hold the same bytes as those of a fleet that never had those nodes. No command can tell. Since the patch would leave that case and cost every other, it was left out. `test_nor_is_one_on_a_disk_from_before_its_nodes_came` is an expected failure for both.

## Two ledgers with one id

We took a backup, moved the bundle store, went back, deployed, wiped etcd and ran `sync`. That was done for four ways of going back, three fates of the old place, and either place as `--bundle-store`.

| The old place | `sync` names the old place, where the fleet now is | It names the place that the fleet had moved to |
|---|---|---|
| Kept its file of orders | Right | Right |
| Lost that file, or got an older one | Right, or refused | **The orders from before going back** |

In the bad case both things that knew of the move are gone: etcd's key, and the note in the old ledger. So no command can mark the newer place, which looks just as it did when it was right. A new id would not help, since nothing there could name it. [The guide](../docs/recovery.md#where-orders-are-kept) says to delete those files. `test_nor_does_one_that_the_fleet_moved_to_after_its_backup` is the expected failure.

## Premultiplied alpha

Six photos were saved as AVIFs with one alpha throughout. The figures are grey levels.

| Alpha | Ours from Pillow's, mean and most | Ours from the original | Pillow's from the original |
|--:|--:|--:|--:|
| 255 | 0.04, 1 | 1.07 | 1.08 |
| 200 | 0.40, 3 | 1.31 | 1.38 |
| 128 | 0.53, 3 | 1.82 | 1.89 |
| 100 | 0.53, 4 | 2.08 | 2.19 |
| 32 | 0.47, 8 | 4.76 | 4.76 |

Our pixels are no further from the photo than Pillow's. The gap is one level of rounding, magnified by the division, and Pillow's being half a level brighter. [The guide](../docs/photos.md#heic-and-avif) promises no more. To copy that rounding would change stored versions' scores, so nothing was changed.

## What a shipped release has decided

These were judged by reading, and nothing was built.

| Row | Why it stays |
|---|---|
| RW18: a frontend of 0.5 gives a new version's HEIC other pixels | It overlooks the field. A bundle that it refused would end the way back. New frontends could use the old colours while one of 0.5 runs, but the version's scores would then change when that left. |
| Servers of 0.5 of several kinds | They gave the version several answers before the upgrade, and one precedent can match only one. |
| RW32: a damaged file gets other pixels than in 0.5 | It has no right pixels, and is valid as far as a decoder can tell ([5401](5401-which-damaged-photos-are-valid.md)). The WebPs that were compared now have Pillow's. |
| RW33: a version of 0.4 decodes large JPEGs at a fraction | That is its recipe. To decode them whole would change its scores with no order, and by the frontend's release. |
