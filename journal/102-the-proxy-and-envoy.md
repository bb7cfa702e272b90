# The proxy's wire, the Python client, and Envoy

*The plain HTTP for release 0.1 has since been [removed](160-one-door.md).*

**The wire.** A proxy needs many requests on one connection, several receipts before a response, and pings that wait behind nothing but its
own requests. HTTP/2 has the first, but our HTTP library cannot send informational responses, and the receipts would have become frames inside
a body anyway. So the connection is upgraded on the HTTP port to length-prefixed frames. Each request in them goes to the same handlers as any
other, with the same tokens, TLS and bounds. HTTP/2 was not built. A frontend of release 0.1 declines the upgrade, and gets plain HTTP.

**The Python client** runs the proxy as a child on an abstract socket. An extension module would have saved a hop, but the wheel holds a
program and no library, so it would have been built twice, and the client's timers would have waited for the interpreter's lock. The child
costs a process of 22 MB for each client, and only the authorities of an `ssl.SSLContext` can be handed to it. One run of `benchmarks/client.py` on a busy machine
(seed 10031) missed none of 19,997 queries, where the old client missed 0.1%, and took 287 us a query in Python, besides the child's.

**`bench --client tailcut` starts real proxies** rather than driving the state machine from the load generator. So the figures include the hop,
and any other sidecar can be measured in its place.

## What a sidecar costs

`benchmarks/sidecars.py` at `8aaf9f3`, three runs on a quiet 32-core machine. Envoy 1.40 has one worker and no probes.

| | proxy | Envoy |
|---|--:|--:|
| Added at 600 queries a second: median, ms | 0.14, 0.17, 0.23 | 0.32, 0.36, 0.44 |
| ... p99, ms | 0.22, 0.19, 0.39 | 0.77, 0.71, 0.96 |
| ... memory, MB | 21.6, 22.1, 21.5 | 75, 75, 75 |
| ... CPU for each query, us | 174, 161, 171 | 306, 296, 304 |
| Flat out on one core: queries a second | 30,311, 34,706, 35,106 | 8,237, 7,172, 7,167 |
| ... CPU for each query, us | 33, 29, 29 | 122, 140, 139 |

That has 256 connections. With 64, on a busy machine, it was 36 us against 63.

## The best that Envoy can do

`frontend-stalls` for 25 s, seeds 10001-10003, through `benchmarks/envoy_sidecar.py`. Over the full minute a stock client missed 0.73 to 0.94%, and the proxy 0.002%.

| | missed % | `work` | a frontend's CPU for each query |
|---|--:|--:|--:|
| Hedge after 20 ms, the latest that leaves time for the model | 8.2, 7.4, 7.8 | 1.88 | 507-516 us |
| Probe every 4 ms, cut connections after 6 more, and retry | 0.27, 0.27, 0.34 | 1.25 | 373-380 us |
| **The same at 2 and 3 ms** ([`deploy/envoy.yaml`](../deploy/envoy.yaml)) | 0.25, 0.25, 0.28 | 1.25 | 384-399 us |

Hedging doubles every query and overloads the fleet. Probing loses what the old Python client lost: the 0.24% that are already inside a frontend when it
freezes. Its probes grow with callers times frontends, and a probe that is merely late cuts healthy requests, so it suits a small fleet on a quiet network.
