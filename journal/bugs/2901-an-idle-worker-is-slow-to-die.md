# 2901. A worker in the idle class is slow to die

**The problem.** `test_workers_die_with_their_server_though_they_hang_or_are_frozen` waited 60 s in vain, in one run of all tests with a load average of 40 to 50 on 32 cores.
Two earlier checks saw a server's processes outlive it too ([2704](2704-the-promises-checked-after-the-last-fixes.md)), and guessed that they were starved.

**The likely cause.** A worker whose job will not stop is put in Linux's idle class. A killed process must still run to free its memory, and that class gets about a 340th of a busy core.
A Python process of 30 MB, on one core with two busy loops, was gone 0.04 s after SIGKILL. In the idle class it took 9.5 and 16.4 s. The failing run's processes were not looked at, so this shows only that the cause is enough.

**Not mended.** Only a privileged process can take another out of that class, and the server that might have done so is dead. Such a worker runs no job and holds no port, but it keeps its memory until a core is free.
The fix would be to kill a worker in place of idling it, which costs a fork for each stopped job. That was not measured.
