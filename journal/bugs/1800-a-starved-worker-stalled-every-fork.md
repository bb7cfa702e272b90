# 1800. A starved worker stalled every fork

**The problem.** Under [a flood of hanging inputs](../1621-a-tenants-crashes-and-hangs.md), the other tenant at times missed over 0.1% at a deadline of 500 ms. Three floods and 15 spinning shells on seven cores brought it out.

**The cause.** We logged each job and each fork. The misses came while pools had no worker, and a fork that usually took 15 ms took up to 2.8 s.
A job that overran was put in the idle class, and its worker was later killed there. Kernel stacks showed such workers waiting for a core in `unlink_file_vma_batch_process`, which holds a lock that any fork of a process with the same library needs. So one server's dying worker stalled all on the machine, even those that had only crashes.
We had guessed at cold replacements, and at hangs that held every lane. Neither showed in these runs.

**The fix.**
- A job that overruns keeps its priority. Its tenant's jobs yield, so a query that needs the lane stops it anyway.
- **A job that yields never takes a pool's last worker.** Loads and checks still use the idle class, and so may other programs, so a query must not depend on a quick fork.
- Jobs that a server holds already now yield after a crash too, and when its second tenant first comes. We found both gaps by reading.

| Under that crowd, with hangs | Runs that missed any of 1,500 | The most missed | The slowest answer |
|---|--:|--:|--:|
| Before | 6 of 7 | 14% | |
| After | 0 of 6 | 0 | 116 ms |
| After, beside an old build that stalled its forks for 1.9 s | 0 of 1 | 0 | 85 ms |

The last row shows the second rule by itself. Four runs with crashes missed none either, and their slowest answer took 196 ms.

**What is left.** A starved load or check is still killed in the idle class, and can hold up a replacement or another load for seconds.
