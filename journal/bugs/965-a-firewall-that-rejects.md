# 965. A firewall that rejects makes a live node look dead

**How it showed.** A server and a frontend were cut off from the store, and a closed port in their traces stood for a firewall. `rollback` exited 0, and they went on answering with the withdrawn version.

**The cause.** A node whose port refused a connection was taken for dead, and its trace was removed. A firewall's refusal is the same error.

**The fix.** A refusal now needs a second piece of evidence, which only the node's own machine can give. The trace names the process: its host, the kernel's boot, its namespaces, its number and when it began.
A command or a frontend in the same boot and namespaces looks for that process. After a reboot or in another container it cannot, so the host must have the same name, and the node's address must be free to bind there.
Any other node stays in doubt until another has its name or its address, or the operator passes `--forget-absent`.

Crashes on one machine cost nothing more. Nor does a container that starts again, since it keeps its name. One that has gone leaves no port to refuse, so it was in doubt before too.

The cost: if a frontend and a server have both crashed on other machines and stayed down, or come back under another name and port, `rollback` and `undeploy` exit non-zero until they are run once with the flag.
A moved model stays on its old servers for up to a day for such a frontend. Both were already so for machines that had died.

Nodes of older releases leave no trace, so a refusal is still all that we have of them. They are forgotten within 12 s in any case.

**The test.** `test_nodes_behind_a_firewall_that_rejects_are_not_taken_for_dead` in `tests/test_cut_off.py` was the known issue. `test_a_refusal_from_another_machine_may_be_its_firewalls` in `tests/test_dead_nodes.py` failed before too.
The others there guard what worked after a crash, a reboot and a restart. They stand in for other machines and boots by rewriting the traces.

**The attack.** Under another host name, an independent check's command rightly failed and named the cut-off nodes. Under the same name it took them for dead ([1133](1133-another-containers-loopback-looked-free.md)), and a crashed frontend on 0.0.0.0 stayed in doubt ([1126](1126-a-frontend-on-every-address-never-counted-as-dead.md)).
