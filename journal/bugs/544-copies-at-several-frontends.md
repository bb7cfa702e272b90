# 544. Copies at several frontends cannot share four servers

**How it showed.** Copies of a new harmful input that reach several frontends at once [each have that frontend's servers](253-copies-each-had-three-servers.md).

**The cause.** A frontend cannot tell such an input from any new photo, and hears from the others only through the store.

**The fix.** **None.** We tried a limit that every frontend computes alike: a query may go only to the four of its frontend's servers that its hash picks. That leaves little choice of a free lane.

| Simulated, missed | as it is | four by the hash |
|---|--:|--:|
| `slice` | 0.0010% | 0.0031% |
| `batches` | 0.0069% | 0.063% |
| `busy` | 0.0013% | 10.8% |

Nor would it hold a large fleet to four. Each of Kestrel's frontends has 16 or so of 750 servers, so dozens have none in common, and each must send its copy at once.
Servers could enforce the limit only by asking each other before every new input, which puts a second round trip and another machine's stalls on every query's path.

**The test.** `known_issue_copies_that_reach_several_frontends_at_once_share_their_servers` in `crates/core/tests/frontend/copies.rs` is still expected to fail.
