# 3283. Three faults from a test under load

An independent test of release 0.5 found them, with each node in a network namespace of its own.

## A frontend that woke answered photos late
It was frozen, sent a photo of 130 kB on a new connection, and woken 70 to 90 ms later. It answered 8 of 20, up to 104 ms into a deadline of 60. With nobody reading, the kernel delayed its acknowledgement, so the last packets came some 65 ms late. It joins packets that wait and keeps the last one's stamp, which we took for the request's own.

**Fix.** More than 12 KiB that waited through a pause of over 30 ms count from the start of that pause. Less is sent without waiting for the receiver, and Linux delays an acknowledgement by 40 ms. A connection that brings such a request keeps the ticker fast, so that the start is known. None of 120 photos was then answered late.

| Weighed, and not built | Why not |
|---|---|
| Never trust a large request's stamp | With the slow ticker, an idle frontend would count a photo from up to 125 ms before it came, and refuse it. |
| Always tick fast | An idle frontend would wake 500 times a second for a health check's connection. |
| Larger socket buffers | A larger photo is still held back. |

**Cost.** A photo that comes near the end of a long pause is now refused as `overloaded`, though it might have been answered in time. gRPC calls always were. We did not measure how many.

**Left.** While the ticker is slow, only a read that is 3 ms late shows a pause. So a connection's first large request is missed if its held packets come within 3 ms of the waking.

## A failed reload was never mended
With one block of its cached model damaged and its loader killed, a server loaded from the same open files for ever, and logged only that the loader had ended. It now logs and reports why the load failed. Its node verifies the cache and fetches what is damaged, and the next try takes those files. It served again after 6 s. To exit and be restarted would have been less code, but costs the server's other models.

## Another fleet's server was used
It had taken a dead server's address, and held the same bundle, so it ran 70 jobs in 14 s. It now runs none. We expected to add a name to the greeting, but servers already say which stores they have read ([2467](2467-another-fleets-server-stopped-a-frontend.md)). A frontend now uses no server with which it has none in common, so the wire is unchanged, and servers of release 0.5 are told apart too. A fleet that was made from another's backup has the same identity.
