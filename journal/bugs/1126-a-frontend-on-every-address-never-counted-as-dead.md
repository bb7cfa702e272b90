# 1126. A frontend on `0.0.0.0` never counted as dead

**How it showed.** An independent attack on [1054](1054-configure-confirmed-for-a-cut-off-frontend.md) found it. Such a frontend crashed on the operator's own machine, and every `configure` failed until it was given `--forget-absent`.

**The cause.** A node's process was looked at only once its port had refused, and such a frontend has no address to call.

**The fix.** Once its lease has ended, its process alone decides, if we share its boot and its namespaces.
A node that has an address of its own still counts while something listens there, since that could be a node of an older release, which leaves no trace.

**The test.** `test_a_frontend_on_every_address_is_shown_to_be_dead_by_its_process_alone` in `tests/test_dead_nodes.py` failed before.

**The attack.** An independent check's frozen frontend held up a change of settings, and no longer did once it was killed.
