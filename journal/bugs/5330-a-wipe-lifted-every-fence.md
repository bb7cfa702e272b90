# 5330. A wipe of etcd lifted every fence

**Found by** an independent test of the operator's tools at `db498c4a`. It also noted that an `unfence` had one copy.

**How it showed.** A site restarted, and etcd had lost its disk. `sync` brought every order back, but the fenced machine served wrong answers again.

**The cause.** The fences' only other copy was in running frontends' memory.

**The fix.** A file beside the orders holds the fences, the open accusations and the lifts. A frontend reads it before it routes any query, for up to 2 s and then in the background. The first few frontends write it, and so do `sync` and `unfence`. Lifts are signed, so that whoever can write to the bundle store cannot lift a fence. Only the etcd that owns the orders may write, so a backup that is being tried changes nothing.

We considered the fenced server's own disk, which needs no right to the bundle store. But a pod's cache ends with the pod, and that is the disk of the very machine that is faulty.

**The cost.** A frontend that starts reads the store once more, and one more file. Whoever can write to the bundle store can now fence a machine, as a frontend can.

**What stays.** Where nodes may only read the bundle store, as we advise, a new fence has one copy until an operator runs `sync`. The frontend warns of that. No node there has anywhere else to write.

**The tests.** `tests/test_lost_fences.py`.
