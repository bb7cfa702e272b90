# Fuzzing

**Problem.** A frontend runs on one thread, so one panic or one endless loop in a parser fails every
query that it holds.

## How
Calling each parsing function directly would be faster, but would miss what lies between them:
lengths in headers, compression, the hand-over to workers. So the HTTP and gRPC targets talk to a
real edge over a socket, at one or two thousand inputs a second. The internal target goes on into
both state machines, since a well-formed message can hold an absurd time.

A fuzzer never guesses a checksum, a digest or a `Content-Length`, so the targets fill those in.
There is no sanitizer, as it needs nightly Rust. Overflow checks are on, and 20 s counts as a hang.

## Results
Ten minutes for each target, twice, on a busy machine. The second run began from the first's inputs.

| Target | Inputs, first run | Second run (just before 0aca616) | Crashes and hangs |
|---|--:|--:|--:|
| `http` | 226,804 | 643,434 | 0 |
| `grpc` | 1,452,026 | 1,538,083 | 0 |
| `internal` | 2,834,975 | 735,166 | 0 |
| `bundle` | 13,951,264 | 12,487,021 | 0 |

**One finding.** The first `http` run slowed to a crawl on a 2.6 KB JPEG whose header claimed
57,344 x 224 pixels: 14 s, instrumented and at the lowest priority. It was under the size limit, and
the decoder made up what was missing. A JPEG needs at least a bit for each block of 8 x 8, so one
that is too short for its header is now refused unread. The second run reported no slow input.

**Not covered.** Inputs over 8 KB, TLS records (rustls), the token check, ONNX Runtime's own parser,
and replies from a `--backend`. A blank PNG can still be honest, tiny and 64 megapixels.
