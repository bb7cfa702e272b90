# 4541. A cold start

## The problem
When the load goes from nothing to the full rate at once, quiet callers on real machines miss about 1% of the first five seconds ([4400](4400-a-quarter-of-kestrel.md)). **We found two causes, and a change for each that helps. Neither is in the product.**

## What real machines showed
We read the traces of eleven frontends in a sixth of Kestrel. Nearly all that they traced in the first 150 ms had failed, which used up their traces for that second, and a second later all was well. Jobs took 15 to 25 ms on their way and back, where they later took 4. Most traced queries had a seat in a group at once, and many a second job too.

1. **A frontend guesses that an untimed model takes half the deadline,** so it gives every query parity until it has some samples. A parity query carries all of its members' files.
2. **Each link starts with a receive window of 64 kB,** which is less than a photo.

## At home
The method is [4540](4540-a-starved-proxy.md)'s, with round trips of 4 ms, no pauses and no warm-up. A photo takes 15 ms once all is warm. The tables give its mean time in the first 200 ms, over several seeds. The four cores were nearly full at 1,000 a second, as a real frontend's tunnel may be.

| 1,000 a second, 2 frontends, 4 seeds | Mean ms | Photos missed, for each seed |
|---|--:|--:|
| `auto` | 34 | 100, 0, 138, 0 |
| `auto`, with a wider window | 29 | 0, 0, 224, 0 |
| `resend` | 24 | 4, 8, 1, 0 |
| `plain` | 17 | None |
| `plain`, with a wider window | 15 | None |

So parity matters more than the window. Our first guess was the window alone, from two pairs of runs beside compilers.

### No cover in a rush
[This trial](4541-no-cover-in-a-rush.patch) gives no cover on a guess once eight more queries have come than have been timed. One frontend had 1,100 a second, on six seeds.

| Mean ms, and photos missed in all | An injected 3 ms | A tiny model on cores |
|---|--:|--:|
| Now | 32.9, 181 | 19.2, 5 |
| The budget starts with 5 inferences, not 50 | 33.5, 134 | 18.5, 1 |
| **No cover in a rush** | **21.6, 22** | 17.2, 0 |
| Both | 22.5, 12 | 18.2, 1 |

It stays out because it is unfinished. Queries that are never timed count for ever, so a model that is too slow for its deadline would lose its cover for good. It needs a bound in time, and has had neither `sim-random` nor the tests. A server could instead say how long its warm-up run took, which would end the guess.

### A wider window
[This patch](4541-wider-window.patch) gives servers' and proxies' links a window of 1 MiB. It raises `SO_RCVLOWAT` and lowers it again, which grows the buffer without fixing its size. Sixteen frontends had 500 a second, on five seeds. One photo was missed in all.

| | Mean ms, in two sets of runs | Senders' wait for the window, ms in the first second |
|---|--:|--:|
| Now | 20.7, 22.5 | 690, 740 |
| Only links from proxies | 22.8 | 650 |
| Those, and links to servers | 18.6, 19.9 | 57, 54 |
| The same from the handshake on, for every caller | 16.8 | 0 |
| `net.ipv4.tcp_rmem` starts at 2 MB | 17.4 | 0 |

It stays out because **a flooded link got worse.** One frontend behind a link at 1.9 of its capacity missed 70% against 66%, and more in six of eight pairs. With 256 KiB it missed 64% against 57%, in four pairs. At 0.8 it missed 5.7% against 4.6%. Those runs had uneven files and lasted 6 s. A small window probably keeps the link's queue from overflowing, which we did not check.
