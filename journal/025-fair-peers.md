# Fair peers

**The problem.** The first figures for Envoy and Ray Serve came from one run each, with backends that only slept. A
comparison means little unless the traffic, the faults and the counting are the same, and the peer is tuned.

**The harness.** A load generator in Python would have been a second definition of `missed`. Instead `tailcut bench --external`
hands the fleet to another program and keeps the arrivals, the fault schedule and the checker. The peers' lanes are threads,
because an event loop's timers round the injected delay to a millisecond.

**Tuning**, on `slice.toml` cut to 18 s, seed 900, ten cores (Ray: 16), one run each. Names are those of `benchmarks/peers/`.

| | missed | work |
|---|--:|--:|
| `envoy` | 0.40% | 1.00 |
| `hedge_ms=36` / `42` | 0.43% / 0.35% | 1.05 / 1.00 |
| `hedge_ms=20:budget=10` (chosen) | 0.34% | 1.17 |
| `hedge_ms=15:budget=20` | 8.5% | 1.34 |
| `hedge_ms=1:budget=20` / `35` | 44% / 46% | 1.47 / 1.44 |
| `check_ms=10` / `5`, eight Envoys | 2.1% / 1.6% | 1.00 |
| `shared=4` | 0.29% | 1.00 |
| `shared=4:check_ms=5:silence_ms=5` (chosen, with the hedge) | 0.26% | 1.00 |
| `shared=4:check_ms=2:silence_ms=3` | 0.31% | 1.00 |
| `ray`, 10 (chosen) / 40 requests a replica | 0.38% / 0.67% | 1.00 |

The runs that followed are in [journal 137](137-the-rivals-again.md), and the latest in [benchmarks/peers.md](../benchmarks/peers.md).

**What we guessed wrong.**
- That health checks would give Envoy our `resend`. `close_connections_on_host_health_failure` only drains HTTP connections,
  so queries on a frozen server stay there. The tuning runs above still had it on (cf0c3c0).
- That no timeout was the kindest setting. Overloaded, Envoy then left over a thousand hedged requests without a response.
  It now has 5 s.
- That only frontends need waking at a run's end. Ray has no timeout, so it holds queries for as long as a server is frozen.
  That is the likely cause of 8 unanswered queries in one run, and a peer's servers are now woken too.

**Still in doubt.** Hard hedging collapsed on eight to ten cores, on `fast-model.toml` too (18% missed at 10 ms, 0.005% at 20 ms),
and we did not prove why. A shortage of CPU is the likeliest cause: on 16 cores `hedge_ms=20:budget=25` held up at 1.55
inferences a query. But it missed 0.339% against 0.352% for the chosen setting on that seed, so there was little to gain.
