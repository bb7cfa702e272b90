# 2414. Four leads in the core

All were **found by** reviews of the journal and the code at e63038ca.

**The limit of 5% holds.** [2209](2209-racks-limits-and-harmful-redundancy.md) had cleared it by reading. We sent JPEGs to EfficientNet-Lite2 on two real servers of one core, for 30 s at each of 100% and 150% of their capacity. Clients got 4.1% and 4.6% of their answers rebuilt, for any reason. The worst five seconds had 4.7% and 4.9%. A late member's rack has its test in the core, and was not tried on real processes.

**Light traffic stays in its zone.** On ten real servers in two zones, 9 of 1,237 jobs left it, with a quick model, a slow one, background work and all three together. With bursts of up to 16 rows for five lanes, 6% and 9% did. We found no bug.

**The simulator called queries dropped that were not.** On a full network a proxy's call can reach its frontend just before the run ends, with time left by that frontend's reckoning. Only one that is open past that deadline now counts, and the runs of [2300](2300-a-full-network-collapsed-the-fleet.md) at 400 and 900 µs have none. Its tests now require the simulator to succeed.

**`congestion.rs` does not repeat `plan/rebuilt.rs`.** Both have some constants and then a struct with defaults, and they share no logic.
