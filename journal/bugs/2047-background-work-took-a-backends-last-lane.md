# Background work took a backend's last lane

**Found by** an independent test of the core after `5ad347da`. Beside background work, 18 to 23 of 25 live queries were refused with `--batches`, and 20 with three lanes.

**Cause.** A job there cannot be stopped, so a quarter of the lanes was kept free. That rounds to none below four, and free lanes are of no use while a batch runs.

**Fix.** At least one is kept. Where none can be, background work waits until the server has had no live query for 2 s and ten inferences. Refusing it altogether would leave such fleets no backfill at night.

**Tests.** The last two in `crates/core/src/server/tests/reservations.rs`.

**Cost.** Steady live traffic, however light, keeps background work off those servers. The first live query after a lull can still wait for one job.
