# 1700. `make test` in two stages

**Problem.** It took 22.5 minutes in a fresh clone on 32 cores, and the goal was 12.

We ran the Python tests once with five processes on five cores that were also compiling. They took 8,000 seconds in all, and about 3,500 of CPU without the spinning in the last row below. So they mostly wait.
Three of 2,220 failed on those crowded cores: a rollout that starved, an open bug that hid, and a request of 10 ms that was refused for another reason than the test expected. The last now waits for that reason.

| What took the time | Now |
|---|---|
| Five builds, four installs and the lints ran one after another, each ending on a few cores | They overlap. Lints have their own target folder. The previous release still follows ours, as both write `target/release/tailcut`. |
| The simulator's tests take about 20 minutes of CPU on every core | They need no real clock, so they run beside the compilers. We first put them beside the Python tests, before we had measured them. |
| Eight test processes | Twenty, beside the remaining Rust tests. |
| xdist gave a process about 70 neighbouring tests at once, and `test_canaries.py` alone takes nine minutes | Tests go out one at a time, the longest first. Each file is spread over the run, so that twenty trainings do not meet. |
| One test's reference session spun on every core, for 1,100 seconds of CPU | It has one thread. ONNX Runtime's default threads ignore the process's affinity. |

We did not pin each process to its own cores, since frontends size their pools by the cores that they see, and tests would then cover less.

**Twenty processes were taken back.** Their first whole run took 26 minutes, on a machine that had other work and lost 10 to 48% of its CPU. Three loads starved in the idle class, so the default is eight again. The goal is not met.
