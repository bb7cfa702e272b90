# 627. An idle node kept waking

**How it showed.** `the_serving_threads_of_idle_nodes_never_wake` failed after [580](580-connections-held-what-nobody-counted.md).

**The cause.** The thread that gives memory back looked at the process's size four times a second, and forty times if it was large.

**The fix.** It looks when a block of 1 MiB or more is freed, and otherwise every 4 s as before.

**The test.** That one, in `crates/cli/tests/nodes.rs`, which is unchanged.

**The attack.** A frontend that was sent 100 bodies of 8 MB grew from 30 MB to 141, and was back at 35 within 18 s. In 8 idle seconds that thread then woke four times.
