# 580. Connections held memory that nobody counted

**How it showed.** 16,000 gRPC connections with unfinished frames took 1,055 MiB (490). Other ways turned up at once: 1,000 relays took 292 MiB with unfinished heads, and 2,836 MiB with 20,000 empty headers each.

**The cause.** Each limit counted one thing that we could see. TLS, HTTP/2 and the relay keep buffers that we cannot. A body also had up to 16 MiB set aside that was not counted.

**The fix.** The allocator charges each block to the connection whose task asked for it (`account.rs`). Connections, bodies and photos share 256 MiB. Near that, requests are refused, and beyond it connections are closed, those with a request under way last (`room.rs`). A body counts what is set aside for it, and a relay takes 512 headers.

The first form gave connections a fixed 200 MiB. With three tenants' photo bombs beside a crowd it peaked at 622 MiB, and it hung up on 3,254 of 15,000 honest TLS callers. So the limit is now shared, idle light connections are kept before new requests, and a process of over 256 MiB gives freed memory back as soon as it grows. Six runs of that mix then peaked at 389 to 453 MiB.

It costs 8 bytes for each allocation, and two atomic additions for a connection's. We did not measure the CPU. It also costs crowds. Of 15,000 patient requests at a proxy whose frontend was frozen, all were answered before, in 361 MiB. Now under half are, and the others are refused as `overloaded`. About 7,000 gRPC connections fit, where 16,384 did. `--max-buffered-mb` raises both.

**The test.** In `tests/test_crowds.py`, the tests of the most connections, of a mix, of bombs and of a relay's headers failed without the fix. The test of an honest crowd guards against the fix itself. No test shows the quicker giving back alone.

**The attack.** An independent attempt read the allocator and found it sound. Batches of 30,000 rows with raised limits were answered by a real frontend and a proxy, over HTTP and gRPC. Gzip bombs took a proxy to 601 MiB ([663](663-gzip-bombs-at-a-proxy.md)). One tenant's large photos left another's 3,000 idle gRPC connections alone, but closed 1,398 of 6,500, since both share the limit. That cost stays for a tenant that holds more than [its share](820-a-crowd-closed-anothers-few-connections.md). The test of bombs had a photo that is refused unread as `too_large`, so it now has one that is decoded.

**The changed test.** The test of the most connections held 2,048 to an eighth of 512 MiB, and now holds 16,000 to 400 MiB. The same attempt judged the old one wrong. It took memory to grow in proportion, which a shared limit does not: 2,048 now take 145 MiB, and yet 16,384 leave a frontend or a proxy at 379 MiB in all. The new one is stricter about the promise. It opens nearly the real number, and its 400 MiB and an idle proxy's 26 are under 512. Before the fix it fails, with 1,055 MiB.
