# 1844. Twenty rollouts in etcd's quota

That twenty rollouts in an hour fit etcd's default quota at 10,000 nodes had only been [extrapolated from three](1682-status-etcd-and-the-chart-again.md).

`benchmarks/large_fleet.py --steps quota --hold-s 5` ran all twenty in 17 minutes, with 50 models and three members of etcd 3.4.23 whose data was in memory and never compacted. The real nodes were `304df2e2`, and the others `5d20a9ed`.
**The store ended at 1,202 MB of the 2,147 allowed,** and each rollout added 56 MB. All 70,833 queries were answered exactly.

The rollouts took 33 to 96 s on eight cores of a crowded machine, so those times say little. An earlier run was stopped to free its cores, at 946 MB during its sixteenth rollout.
We did not run for hours. A compaction that keeps an hour may leave up to two hours in the store, so twenty in every hour would need a larger quota or a shorter retention.
