# 7237. A restore from before a move lifted a fence

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** A machine was fenced after the bundle store had moved. An earlier backup was restored at other addresses, and the machine's wrong answers left as exact.

**Cause.** The copy of the fences was read at the place that etcd named. Only the ledger's reader followed the move.

**Fix.** If etcd may lack orders, the fences are read where the ledger now is.

**Test.** `test_a_restore_from_before_a_move_keeps_the_fences_of_the_new_place`.

**Cost.** One more read of the ledger when a frontend starts.
