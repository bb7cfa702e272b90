# 4051. One link to each frontend

## The problem
A proxy had up to six links to each frontend, one for each class of size, and guessed how long each answer would be. A photo still waited behind others of its class ([2498](bugs/2498-long-messages-behind-a-proxy.md)). Ordinary photos fell into three classes, and each class had to learn alone which frontends were well.

## The design
Bodies travel in pieces of 16 KiB, earliest deadline first. A frame that interrupts another always ends first, so both ends keep a stack, and a piece costs one marker byte and no address. Without markers the bytes are release 0.5's, so one reader and one writer serve both. The rest of a body that nobody wants any more is not sent.

- **Deadlines alone would not do.** A photo would wait behind an album with the same `timeout`. So each byte counts as a microsecond more.
- **One write has up to 16 pieces,** and commits us only to the piece in which the kernel stopped.
- **The kernel may hold 128 KiB of a proxy's unsent bytes.** With 32 KiB a photo took two or three writes, and each waits for the proxy to wake.
- **Each call has its own patience with a silent frontend,** or a hasty query would move every upload on its link.

## What it costs
- **It added about 170 lines more than it deleted,** where fewer were expected. The six drivers were one type used six times.
- A small query waits for up to 200 kB in the kernel, where it had a connection of its own. A connection that stops now stops every size. The tests that stopped one connection were replaced by tests that narrow it.
- One link is busier, which made BBR's stall ([4052](4052-packet-loss.md)) and the proxy's window ([4050](4050-leaving-a-starved-frontend.md)) matter more.
- Under 1% loss it was no worse than several links, within the noise.

## What the hop costs
One frontend and one proxy had 750 JPEGs of 122 kB a second on loopback, on a quiet AMD EPYC. These are the ranges of three runs.

| | Median, ms | Frontend's CPU, µs | Proxy's, µs |
|---|--:|--:|--:|
| No proxy | 12.1 to 12.8 | 371 to 426 | |
| Proxy, before | 12.9 to 14.2 | 451 to 521 | 275 to 319 |
| Proxy, after | 13.4 to 14.1 | 446 to 497 | 270 to 306 |
| TLS, no proxy | 12.6 to 13.1 | 439 to 492 | |
| TLS and a proxy | 13.7 to 14.9 | 599 to 693 | 341 to 391 |

**Nothing was gained here.** Two copies through the kernel and a checksum are about 15% of the proxy's profile, so the limit is near 45 µs. The rest is flat: no other function has over 3%, and a photo takes nine system calls and two wake-ups. At 40 photos a second for each process the cost doubles, and at 125 each already takes nine wake-ups.
A frontend's largest parts are decoding the files that are larger than their row (14%), the receipt's hash (8%), copies (10%) and scanning the JPEG (6%).

With 1,600-pixel photos in albums, on six uneven frontends of one core, stock clients missed 3.2%, 2.4% and 2.1%. Proxies missed 2.2%, 0.8% and 1.2% before, and 2.4%, 1.7% and 1.2% after. Under a fifth of the latter were put down to decoding, so how proxies weigh it was left alone.
