# 4540. What a starved proxy loses by itself

## The problem
In a quarter of Kestrel, 26% of the misses had the cause `socket`, and [4400](4400-a-quarter-of-kestrel.md) put that down to the proxy's window. Neither `bench` nor the simulator lets a fault fall on a proxy.

## The method
`bench` sent JPEGs of 45 to 105 kB, in albums of three, through one proxy to eight frontends. The model was an injected 3 ms, and a photo took 14 ms. Each hop crossed [a tunnel](4540-tunnel.c) with packets of 60,000 bytes and a round trip of about 3 ms. SIGSTOP held the load, the proxy or its tunnel for 20 to 100 ms at a time.
The **floor** is the share of photos that those pauses alone make late, if all that waited went on at once. A capped tunnel stands for one that is short of CPU, and its true floor is higher. Everything shared four cores of a busy machine, for 8 s a run, and a run that was repeated moved by up to 6 points.

## The window
It never began unless the tunnel was slow to catch up. The queue that a pause left then lasted 150 ms, which passed for a full network, and the window shut just as that queue ran out.

**A row of late trips now begins anew after a silence of half a trip, and counts only once a trip is as long as its first.** A full network's queue grows or stands, and a pause's only shrinks.

| Missed %, for each seed | Floor | Before | After |
|---|--:|--:|--:|
| 700 a second; the link stops 40% of the time, and carries 1,300 Mbit/s | 15 to 17 | 34.8, 37.7, 35.0 | 32.9, 33.0, 33.3 |
| 400 a second; 60%, and 900 Mbit/s | 27 to 33 | 63.1, 62.5, 53.0, 68.1 | 58.5, 59.9, 46.5, 53.8 |

The window shed in all seven runs before, and in one after. Most of the photos that it had shed now miss their deadlines, so **the gain is far less than the cause's share.** Frontends also give the cause `socket` to a photo that reaches them stale, and the checker gives it to a late answer.

These are the first seed of the second row, with [each trial](4540-trials.patch) by itself:

| Before | No window at all | Only the silence | Only the first trip | **Both** | Each trip is excused its longest silence | That, and no call moves while nobody is heard |
|--:|--:|--:|--:|--:|--:|--:|
| 63.1 | 58.7 | 65.4 | 68.4 | 58.5 | 61.8 | 58.2 |

With pauses of 10 to 40 ms, the five of those that ran all missed 22% to 23%. [A full link](bugs/4543-a-proxy-on-a-full-link.md) is no worse for the change.

## A larger loss, which stays
A photo that reaches a paused proxy counts from the start of the pause, since TCP may have held its end back ([3283](bugs/3283-three-faults-under-load.md)). Over loopback, with a wide receive buffer, TCP seldom does. So we tried trusting the kernel's stamp for up to 256 KiB.

| Missed %, stopped 40% of the time, with a floor of 16 | Now | Stamps are trusted | And photos with under 10 ms left are not sent |
|---|--:|--:|--:|
| The proxy alone stops | 29.0 | **18.8** | 18.2 |
| The load, the proxy and the link stop together | 25.4 | 23.8 | 25.2 |

**That breaks the first promise.** A caller that leaves Nagle's algorithm on, and writes its head and then a body of 45 kB, has the body held for 40 ms. The kernel joins the two and keeps the later stamp. After a pause of 75 ms it got ten late answers of ten, against none now. With `TCP_NODELAY`, or a body of 75 kB, it got none.
We found no way to tell such a request from the others. `TCP_DELACK_MAX_US` would bound the hold to about 12 ms, but needs Linux 6.15.

## Not built
While its link stands still, a proxy goes on handing photos to the kernel, and the stale ones leave first. It could keep them back once it hears nobody. That is probably most of what is left above the floor on a capped link.
