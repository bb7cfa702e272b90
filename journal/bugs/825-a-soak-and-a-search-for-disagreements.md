# 825. A soak, odd limits, and a search for disagreements

**The soak.** A frontend and a proxy with TLS and tokens took about 159,000 hostile connections in 25 minutes: cut short, reset, half-closed, stalled, oversized, compressed, pipelined, streaming and relayed.
A token was revoked every 18 s, and some node was frozen every 37 s. All 53,898 honest requests beside them were answered.
Half a minute later the frontend held 50 MiB and the proxy 47, where they had begun with 30 and 20. Both took as many bodies of 1 MiB and as many open calls at once as before, and a body of 16 MiB and a large photo.
No metric shows the accounts, so that is how they were judged. No leak was found, nor in seven more minutes with `--max-buffered-mb=24` and `--max-connections=100`.

**The limits.** `--max-buffered-mb` from 1 to 4,294,967,295, `--max-connections` from 1 to the same, and `--max-body-mb` of 1 and 200 were tried on both. One refusal [misled](824-retry-later-for-what-could-never-fit.md).
With `--max-buffered-mb=240` a frontend kept 16,000 gRPC connections, in 549 MiB.

**Disagreements.** A frontend and a proxy were sent the same 41 odd framings and tokens, and every byte in a header's name and value, a path, a query and a method, over HTTP/1 and HTTP/2.
No byte ended a relay, and no body was taken for a request but [an upgrade's](823-an-upgrades-body-was-taken-for-frames.md). A proxy answers its own probe and metrics without reading a body, and then closes the connection.
They also agreed on 224 bodies that spelt or hid a `timeout` in odd ways. One with 50,000 blanks before its number is [beyond the quick walk](756-more-that-passed-for-a-timeout.md), so a frontend refused it after a freeze that outlasted the default deadline.
