# 2411. Copies at several frontends, by preference

**Found by** a review of the promises. **It is still open.** [544](544-copies-at-several-frontends.md) held each input to four servers, and missed too much.

**The attempt.** The input's hash only chose among servers that were otherwise as good, in place of their load. In the core's harness, five frontends' copies then reached 2 of 16 backends, where they had reached 7.

| Simulated, missed over three seeds | As it is | By the hash |
|---|--:|--:|
| `slice` | 0.0017% | 0.0008% |
| `batches` | 0.0054% | 0.0035% |
| `busy` | 0.0031% | 0.0023% |
| `crowded` | 0.14% | 1.16% |

We took it back. Servers that slow as they fill missed eight times as much on every day, and it sets no limit. Frontends choose differently once a preferred server is full, and in a large fleet many have no server in common. The harm is smaller than it was, since a server now answers from its CPU while its backend is down.

**Test.** `known_issue_copies_that_reach_several_frontends_at_once_share_their_servers` is expected to fail.
