# 6201. Idle time was not free

## The problem
While six busy servers loaded a version in the idle class, up to 24% of queries were missed, and no server was away ([6200](6200-a-restart-is-mostly-a-load.md)).

## The cause
We gave each server of `all-is-well` a process that only spins in that class, for some seconds at a time. It touches no memory, and yet workers waited two to three times as long for a core.

| Lite2 in floats, 600 to 620 a second | Workers waiting for a core, on average, of twelve lanes |
|---|--:|
| Nothing else runs | 0.74, 0.54, 0.54, 0.69 |
| A spinner | 1.66, 1.50, 1.83, 2.07 |
| One that [naps](6201-naps.c) for 20 µs in every 500 | 1.22, 0.94 |
| One that naps for 100 µs in every 1,000 | 1.60, 1.30 |

A trace of the scheduler showed two workers sharing one core for milliseconds, while the spinner had the other. Linux pulls a waiting task to a core that goes idle, and a core with such work never does.
We first guessed that the spinner won whole slices from a job. On a single core, a job of 14 ms lost under 0.1 ms to it.

## The rule
**Work in idle time is stopped while every core has a job.** The serving loop sends SIGSTOP and SIGCONT to the loader or worker that is doing it. That covers self-checks too. A load also begins in idle time if the cores are full at that moment, since a job that outlasts the 200 ms of the measurement had counted for nothing.

| Missed % from the order until the next restart, 5 s later | Before | After |
|---|--:|--:|
| Floats, seed 1 | 11.2 | 1.2, 1.5 |
| Int8, seed 2 | 1.5 | 0 |

Naps won back about half. Keeping each job to a core would suit neither a job that has several lanes nor servers that share a machine, and was not built. Counting a job's further lanes as full made no difference that one run could show, so they do not count.

## What it costs
- Loads no longer take time from queries, and so are slower. The last server had the version after 20 s in floats, against 15, and after 10 to 12 s in int8, against 6. They have about an eighth of a core. The patience of 10 to 20 s is unchanged.
- If a server's process group is orphaned just while a child is stopped, Linux sends the group SIGHUP. That takes a shell with job control which exits and leaves the server running without `nohup`.

`test_a_load_is_stopped_while_every_core_has_a_job_and_goes_on_afterwards` shows the rule.
