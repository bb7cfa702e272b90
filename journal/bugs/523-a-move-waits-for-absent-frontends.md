# 523. A move stranded a quiet frontend that was cut off

**How it showed.** After 30 s with no query it refused them all ([journal 273](273-a-move-stranded-a-frontend.md)).

**The cause.** The old servers took a lack of jobs to mean that every frontend had heard.

**The fix.** A server that still holds a moved model asks the store every 8 s. It keeps the model while a frontend is behind, or has vanished and may be running ([journal 521](521-a-withdrawal-reaches-servers-that-are-cut-off.md)), or the store does not answer. The cost is that memory, for a day after a move while any frontend is absent. A frontend that is cut off for longer than that, or is of an older release, is waited for only while it sends jobs.

**The test.** `test_a_move_does_not_strand_a_quiet_frontend_that_is_cut_off`, now in `tests/test_cut_off.py`. It failed before.

**The attack.** A relay cut a real frontend off from a real etcd, and the model was moved twice. That frontend answered after 45 quiet seconds, after etcd had been frozen for 45 more, and after its only server had been frozen for 40.
