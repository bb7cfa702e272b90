# 1133. Live nodes on another container's loopback were taken for dead

**How it showed.** An independent attack on [965](965-a-firewall-that-rejects.md) found it. `undeploy --force` ran in a container with the machine's own host name. It exited 0 and deleted the traces of two nodes that were cut off, and those answered 20 of 20 queries.

**The cause.** The same host name and a free address counted as proof of death, but every container can bind a loopback address of its own.

**The fix.** A loopback address is no proof if the boot is ours and the namespaces are not. The cost is one `--forget-absent` if such a node has really died and has no heir.

**What is left.** Another machine with our host name looks just like ours after a reboot. Clones share their machine's id too, so we did not try that.

**The test.** `test_a_free_loopback_port_says_nothing_of_another_host_with_our_name` in `tests/test_dead_nodes.py` failed before. Its second case shows what is left, and is expected to fail.

**The attack.** An independent check's fleet in a container that was killed and restarted took every command. Nodes that came back under new names and ports needed `--forget-absent`.
