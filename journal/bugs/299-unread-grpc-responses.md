# 299. Unread gRPC responses filled memory

**How it showed.** One connection that read nothing took 1.2 GB at a frontend, and at a proxy.

**The cause.** A gRPC response counted only until it was encoded, small outputs never counted, and a proxy counted no response.

**The fix.** Every request sets room aside for its outputs, and the response keeps that until it has been written, at its real size. A proxy
counts each response too, and refuses if its memory is full. So many outputs of under 256 KiB at once can now be refused as `overloaded`.

**The test.** `test_grpc_responses_count_against_memory_until_they_are_read` failed without the fix, at both doors. In the review's
reproduction a frontend grew by 32 MB and a proxy by 65 MB.

**The attack.** On real processes, 16,000 streams that took no responses were part of the mix in [580](580-connections-held-what-nobody-counted.md), which now bounds what HTTP/2 holds for them.
