# 782. Nodes that were cut off for a day were forgotten

**How it showed.** `undeploy` exited 0 while a frontend and a server that nobody could reach went on answering ([journal 521](521-a-withdrawal-reaches-servers-that-are-cut-off.md)).

**The cause.** A trace lasted for a day, so that dead machines would not fail commands for ever ([journal 681](681-doubt-about-the-dead.md)).

**The fix.** No length of silence tells the two apart, so a trace has no lease. Each recall removes those of nodes whose port refuses or whose address another has taken. `--forget-absent` removes the rest, on the operator's word. A node that comes back leaves a new one.

The cost: in a large fleet some machines have always died, so `rollback` and `undeploy` will often exit non-zero until they are run once with that flag. They do their work either way, and other orders only warn. Each of them waits up to 7 s for every 512 silent nodes, and a moved model stays on its old servers for a day while any frontend is absent. We think a false "rolled back" worse. With 1,200 silent nodes the flag took 16 s, and the next command 0.2 s.

**What is left cannot be mended.** A store that was wiped, or restored to before those nodes joined, has no trace of them. It is the same as one that never had them, so `undeploy` exits 0 and they serve on until they reach it.

**The test.** `test_nodes_that_are_cut_off_for_over_a_day_are_not_forgotten` in `tests/test_cut_off.py` failed before. Another there tries the flag, and that of a wiped store is expected to fail.

**The attack.** The flag forgot a server that answered ([891](891-a-server-that-answered-was-forgotten.md)), and one trace that changed kept up to 63 others ([892](892-one-changed-trace-kept-the-others.md)). A node that comes back during a removal keeps its trace. On a folder with a dead server's trace, the real 0.2 and `8b21706` served, showed the status, undeployed and deployed as usual, and our `undeploy` then removed that trace.
