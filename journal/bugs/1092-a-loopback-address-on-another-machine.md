# 1092. A frontend on another machine's loopback was taken for dead

**How it showed.** An independent check of the operator's commands found it. A frontend listened on its own machine's loopback, as it does by default, and was cut off along with its server.
`undeploy --force` knocked on its own loopback, was refused, forgot the frontend and exited 0. The frontend answered on.

**The cause.** A loopback address means something only on the node's own machine. The command trusted it twice: a refusal showed that the node was dead, and so did any other node that had the same address.

**The fix.** [965](965-a-firewall-that-rejects.md) has mended the first. A node now takes over another's loopback address only if their traces do not name different hosts.

The cost: a frontend on loopback that crashes and is replaced under another name on another host stays in doubt until `--forget-absent`.

**The test.** `test_a_loopback_address_on_another_machine_has_no_heir_here` in `tests/test_recalls.py` failed before. `test_a_refusal_from_another_machine_may_be_its_firewalls` in `tests/test_dead_nodes.py` covers the refusal.

**The attack.** An independent check only read the change.
