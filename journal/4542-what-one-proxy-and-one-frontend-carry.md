# 4542. What one proxy and one frontend carry

## The question
The whole of Kestrel may give one proxy or one frontend 3,500 photos of 75 kB a second. Is a window, a cap or a thread in the way?

## The answer
**No window or cap is. Each one's thread is the limit, and we had too few cores to reach it.** The load, the proxy, the frontends, the servers and [4540](4540-a-starved-proxy.md)'s tunnels shared four cores of a busy Zen 5. Each run lasted 3 s after 1 s of warm-up, with an injected 3 ms and no TLS. Tensors of 75 kB stood in for most photos, to spare the servers' cores.

| Frontends | Sent | A second | Missed % | Proxy's CPU, µs | Frontends', µs |
|--:|---|--:|--:|--:|--:|
| 1 | JPEGs | 2,200 | 0 | 145 | 217 |
| 1 | Tensors | 1,500 | 0 | 196 | 279 |
| 1 | | 2,500 | 0 | 158 | 236 |
| 1 | | **3,500** | 0, 0, 0.21 | 134 | 193 |
| 1 | | 4,500 | 23, with all four cores full | 110 | 168 |
| 64 | | 1,200 | 0 | 237 | 731 |
| 64 | | 2,500 | 95, with all four cores full | 153 | 525 |

One of the runs at 3,500 that missed none had the usual receive window. All other runs had [4541](4541-a-cold-start.md)'s wider window.

At these costs a proxy's thread is full at about 7,000 a second, and a frontend's at 5,000. Photos cost less when several come at once. On shared virtual machines a proxy took 290 µs at 800 a second ([4400](4400-a-quarter-of-kestrel.md)), which would fill its thread at 3,500. So give such a proxy about 2,000, to leave it room to catch up after a pause.
