# 5106. A precedent was too easily moved

**Found by** a review of the design at db498c4a, and an independent test of upgrades since.

| How it showed | Cause | Fix |
|---|---|---|
| One flipped bit in a precedent took a version off every server. | It had no checksum, and overruled running servers. | Precedents and witnesses have one. A damaged one counts as lost, and running servers write theirs back. One of 0.6, which has none, overrules no server. |
| One server with other libraries took a version from three. | The first to finish wrote its own. | The proposal has the commonest libraries. |
| `record-answers` did not mend that. | The same bits gave the same key, and so the old precedent. | Answers are numbered. |
| After a change of ONNX Runtime, a rollback failed. | The hint named only the live version. | It names the model. |

**Tests.** `test_kept_arithmetic.py`, `one_odd_server_does_not_propose_its_own_libraries` and `no_flipped_bit_makes_a_machine_its_own_witness`.

**Cost.** Each `record-answers MODEL` now has every server load the version again, even if nothing changes. They serve meanwhile.

**Left.** A backup from before a change of libraries needs `record-answers` after its restore. Letting a precedent lapse when no server has its libraries would change scores with no order, and beside any server that is only out of sight.
