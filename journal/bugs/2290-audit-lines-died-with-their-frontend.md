# The audit log's last lines died with their frontend

**Found by** the work on [2094](2094-the-audit-log-lost-tore-and-doubled-lines.md), which wrongly called it impossible to mend.

**How it showed.** The log was copied, a reconstruction was answered, its frontend ended, and the log was emptied. The line was in neither file. A clean stop lost it just as a kill did.

**Cause.** The lines that could be written again were only in memory.

**Fix.** Before its answer leaves, each line also goes to a file in the hidden folder `.FILE.recent`, with its offset. Such a file is locked by its frontend, takes ten seconds' lines, and is deleted a minute later. A frontend takes over the unlocked ones when it starts and when it finds the log emptied, and treats their lines as its own. So it may start before or after the emptying. Until one does, the lines lie in that folder.

We rejected holding reconstructions back while another process has the log open, since `tail -f` would stop them for good. A frontend that may write the log but not its folder warns and carries on, since refusing to start would break those that rotate by moving.

**Test.** `tests/test_audit_log.py`, whose four cases failed without the fix.

**Cost.** A second write for each reconstruction, on the log's own thread, which was not timed. The disk holds up to 70 seconds' lines twice. If a log is emptied and its copy packed while no frontend runs, the last minute's lines come twice.
