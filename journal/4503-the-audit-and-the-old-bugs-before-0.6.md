# 4503. The audit and the old bugs, before release 0.6

These were the first runs of the audit since the scheduler, the relay, the judging of canaries and the kernels were replaced. All had 16 of a Zen 5's 32 virtual cores, with builds and tests on the others, and under 1% of the CPU was stolen. `perf` watched the doors in all but the drills. **No answer was wrong in any.**

## The audit

| Program | Run | Requests | Faults | Result |
|---|---|--:|--:|---|
| `a6eaa934` | Medium | 370,419 | 159 | **Failed:** 11 late refusals, from [one stall](bugs/4500-a-frontend-waited-for-its-own-code.md) |
| `a6eaa934` | The drills | | | Passed |
| With locked code | [A rehearsal](4501-no-long-events.md) of the full load | 347,217 | 302 | **Failed:** 3 late responses, 2 bad requests refused as `overloaded`, and [a rollout that outlasted 90 s](4502-the-audit-and-paused-canaries.md) |
| With most of [4501](4501-no-long-events.md) | The same | 741,151 | 459 | **Failed:** 162 late and 5 `overloaded`, nearly all while one frontend had the whole load |
| `37992d68` | Medium | 555,287 | 446 | Passed. The worst response was 1.9 ms later than pauses explain, where 5 are allowed. |
| `37992d68` | Twelve of the drills | | | Passed |

The rehearsal was not repeated with the last changes. In the run that passed, no serving thread waited for the disk. One waited 3.3 ms for a lock in the C library, which we did not trace.

**`make audit` then passed at its first try, on `1c05a3f9`,** with the whole machine to itself: all the drills, and 15.6 million queries through 628 faults, in 24 minutes. One pass does not end the risk that the rehearsals showed, of a frontend that is left with most of the load.

## The reproductions of 0.4's bugs

**None of the 87 that we ran shows its bug.** They ran on `a6eaa934` with locked code. The one of a 20-minute cut was not run. Three could not set themselves up, and passed as copies, which an independent review read.

| Reproduction | Why it could not | The copy |
|---|---|---|
| `undeploy` refuses queries under way | Its 240 equal photos were answered before the command. | Sends 240 different ones. A first try with 600 overloaded the control. |
| Errors from S3 fill etcd | It looked for S3's own words, which a 403's message no longer quotes. | Accepts any failed load. Eight nodes wrote 0 times in 30 s after 403s, and 8 times after 500s, where 24 are allowed. |
| MLServer's worker crashes uncounted | Its control expects a quarantine, and the input now runs on the CPU. | Allows four crashes in place of eight, and asks for no quarantine. There was one. |

## The reproductions of 0.3's bugs

**None of the 113 shows its bug, but five cannot tell.** They ran on the code of `37992d68`, or on a build just before it with the same mends. 87 passed as they are, and 21 as copies that nobody else has read.

| Copies | What they change |
|--:|---|
| 16 | They find the relay's source where it has moved to, and their frames have checksums. One passes only because its etcd is refused as too old, so it shows little. |
| 1 | Its frames have checksums. |
| 3 | They pass `--resize squeeze`. |
| 1 | It has four times the turns. It then had three reconstructions to judge, which is the fewest that it accepts. |

Three of the five need a harmful input to end a server, which it no longer can. The drill `heavy` counts the workers that it ends. The other two flip a bit in a server's main process, which holds no weights. The drill `flipped_bit` flips one in the workers.
