# Watching, off the query's path

## The problem

Operators need metrics and traces, and a frontend's one thread has none of its time to give them.

## Metrics

Nodes keep plain counters, and copy them into a snapshot when asked. The snapshot becomes Prometheus's
text or the live page's JSON. We took no metrics library: most of the numbers already live in the
core, which may hold no locks or globals, so only the text format was left. That is under 100 lines,
and `promtool` checks it in the tests.

Outcomes are counted at the edge and not in the core. A frontend that is paused after the core has
released an answer refuses it after all, and the core would have counted it as exact. The figure that
pages someone would then look best when frontends stall.

## Traces

The usual way is to choose a query when it arrives. At 0.1% that would catch one reconstruction in a
thousand, and miss the jobs that its group had sent before. So a frontend with traces on notes every
job in a fixed ring, chooses when the query ends, and picks the group out of the ring. OpenTelemetry's
SDK would have had only the encoding left to do, so we write OTLP's JSON ourselves, and the tests parse
it with the project's own Protobuf definitions. We did not build the other versions.

*Later:* `opentelemetry-otlp` took over the encoding and sending. The file is as long as it was and the build has
five more crates, but the standard variables now work, among them the one for a vendor's keys.

## What it costs

`perf` on the eight frontends during 10 s of `workloads/slice.toml`, seeds 51, 52 and 53, about 54,000
samples a run. Shares are of all the frontends' CPU time, and count only the functions' own.

| | traces off | traces on |
|---|--:|--:|
| counting outcomes | 0.20, 0.20, 0.25% | 0.22, 0.20, 0.22% |
| looking for `traceparent` | 0.11, 0.09, 0.09% | 0.09, 0.09, 0.10% |
| noting jobs and picking traces | 0 | 0.83, 0.79, 0.84% |
| the thread that sends them | 0 | 1.32, 1.10, 1.08% |
| frontend CPU for each query, under `perf` | 220, 201, 187 us | 224, 202, 193 us |
| `missed` | 0, 2.3, 0.06% | 0, 0, 0.02% |

The runs shared their cores with compilers (load average 60 to 80), so `missed` shows the machine and
not the traces. There were no violations.

One scrape costs a frontend 55 to 57 us of CPU (77 series, 7 kB), and a server 46 to 48 us, off its
serving thread but for one copy.
