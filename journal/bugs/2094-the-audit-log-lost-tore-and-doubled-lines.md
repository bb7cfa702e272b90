# The audit log lost, tore and doubled lines

**Found by** a check of what the manual admitted at 5ad347da.

**How it showed.** Rotation by `copytruncate` dropped the lines between the copy and the emptying. A full disk left part of a line, and a move during a write put the line in both files.

**Cause.** Nothing noticed an emptied file or took back a short write, and a line was written again after a move.

**Fix.** The last minute's lines are kept with their offsets. If the oldest is no longer in the file, those that are in no copy beside it are written again. Where no copy can be read, all are, since a double is better than a loss. A short write is cut off again. After a move the line is not repeated, and its answer is withheld.

A frontend that is killed between the two steps of `copytruncate` still loses those lines. No process can mend what another deletes after its death.

**Tests.** `the_lines_between_a_copy_of_the_audit_log_and_its_emptying_are_written_again` and `test_a_full_disk_leaves_no_part_of_a_line_in_the_audit_log`. The move's window is microseconds, and has no test.

**Cost.** Up to 32,768 lines in memory, and a read of one every 10 ms and before each write.
