# 1891. Tests that share cores fairly

**Problem.** `make test` took 34 minutes, 22 of them in the Python tests, and a few of those failed in most runs. With more than eight processes, loads starved ([1700](1700-make-test-in-two-stages.md)).

| Change | What it did |
|---|---|
| Each test process has a session of its own, so Linux shares cores between tests before it looks at their threads' priorities | With two cores a process instead of four, all 2,278 passed. Sixteen processes on 32 cores then took 505 s, where eight had taken 1,297. We made no run with sixteen and one session. |
| NumPy has one thread | One training test kept 17 cores spinning, and took 441 s. Alone on six cores it now takes under 52 s. `tailcut.train` sets this itself, but too late if NumPy is already imported. |
| The simulator's tests no longer hold up the others | Their last 200 s were mostly a few threads. |

The tests that had failed at times were mostly right to: see [1800](bugs/1800-a-starved-worker-stalled-every-fork.md) and the entries after it.

**A wrong guess.** `make demo` missed 82% to 89% on ten idle cores, and we suspected the workers. The build had no link-time optimisation, and without it our kernels took 2.5 times as long. They are now built as one unit.
The demo then missed 5.6%, 4.6% and 3.6% with no redundancy, re-sending and parity, since six servers at 70% queue far more than twenty do. With the load scaled to the fleet's size it missed 1.8%, 1.6% and 0.08%. Each is one run.
