# A proxy's late refusals

**Problem.** [The audit](118-the-audit-again.md) saw 54 refusals from a proxy come 10 to 25 ms late while every frontend was frozen. All had named their `timeout`.

We froze five frontends eight times, for up to 4.5 s, under 7,400 requests of the audit's kinds, timed by the kernel. One run each:

| Requests with a `timeout` that were over 3 ms late | before | with a precise timer |
|---|--:|--:|
| The proxy shares four cores with the fleet | 14, by up to 11 ms | 24, by up to 15 ms |
| It has a core to itself | 0 | 0 |
| ... and one request in 17 has up to 4.7 MB | 9, by up to 6 ms | 6, by up to 6 ms |
| Of all requests, late by anything at all, on its own core | 1,580 | 12 |

Most came as the frontends woke and took the cores. **So we did not reproduce 25 ms with no wait for a core.** While frontends run they refuse some milliseconds early, which hides any delay
at the proxy. When all are frozen only its 1 ms is left. Looking for such delays found four faults, and all but the first have a test that failed before:

- **Its timer** [was up to 2 ms late](125-why-the-proxies-missed.md).
- **Time in its socket did not count.** A request that waited there, while the proxy was busy or had no core, got its whole `timeout` afterwards. It now counts from the kernel's timestamp, as at a frontend.
- **Requests that had ended still waited for a frozen frontend,** and were all written out when it woke. Their bodies counted against `--max-buffered-mb`, so one frozen frontend could get healthy requests
  refused as `overloaded`. A link's queue now holds no request alive.
- **A request with no `timeout` that moved just before the usual deadline** waited out one more ping, up to a tenth of that deadline late. Opening a stuck connection again does that to all that wait on it.

**Still so:** a request with no `timeout` and no receipt, whose frontend wakes just before the usual deadline, waits for that frontend to reach it. We saw up to 15 ms. Its model may allow longer, and only the frontend knows.

## A partition is not a poison
The Compose test then failed three times in three, with a good image refused as `quarantined`. A frontend that is cut off loses every link to TCP's time-out, and counted each as a server that died
under its inputs. A link that has owed heartbeats for 1.5 s now ends with no blame.
