# 5306. Half of a large fleet was a quorum

**Found by** an independent test at scale at `db498c4a`.

**How it showed.** With 72 of 144 servers silent, a rollback failed. It was right to, since those servers could have kept some frontend serving.

**The cause.** Above 128 servers a quorum was a majority of a sample, and half of a fleet holds a majority of some sample nearly always. To spare the store writes, the number also lagged a sixteenth *below* a majority as the fleet grew.

**The fix.** A quorum is a majority of all of a frontend's servers, and its slack lies above that. Asking them all would cost the square of the fleet in every outage: 40,000 connections a second at 600 servers and 200 frontends. So four fifths of the sample will do too, and the rest are asked only if that fails. Half of a fleet has 52 of 64 with a chance of 2 in 10 million, and the command then fails, since it checks both. A command of 0.6 reads only the majority.

Asking for four fifths of the sample alone would have been simpler. But a fleet would then stop serving if it lost a fifth of its servers while the store was down.

**The cost.** From 32 servers on, a fleet without its store needs up to 54% of them. If it has lost over a fifth, each frontend calls every server every 3 s.

**What has no fix.** A fleet that loses half of its servers and its store refuses queries. It sees just what the silent half of a partition sees, for which an order has succeeded.

**The tests.** Those in `crates/fleet/src/processes/quorum.rs`.
