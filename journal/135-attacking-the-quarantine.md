# Breaking the quarantine from outside

*The quarantine that this attacks was replaced by [140](140-strikes.md).*

**Problem.** The quarantine and its trials were new, and their tests mostly had one poison and one crash at a time. We attacked them, and what
[the audit leaves out](../audit/promises.md#what-is-not), with real processes on loopback, a folder store and stand-in backends that crash, hang and come back.
The attacks began from the documents, and then from the quarantine's source. The model was linear, so every answer, rebuilt or exact, could be checked.
Most cases ran once, on four busy cores, so these are counts and not rates. **No answer was wrong.**

## What broke

| Tried | Before | After its fix |
|---|---|---|
| Three poisons in one request, sent 12 times | 36 crashes and no quarantine: each loss was forgiven as part of an outage | At most 3 each, on 2 servers |
| One poison whose crash a gateway shows as 503 | 8 of 10 backends in one send, as 503 meant busy | 3 crashes on 2 servers in 6 sends |
| One that gets a 500, and a crash 0.2 s later | 24 crashes in 6 sends | 2 |
| One poison in an album that is retried whole, under `plain` and `resend` | 1 to 5 good photos banned in each of 6 albums: trials ran side by side | None |
| A tenant sends a new poison every 0.7 s | 23, and in a second run 1, of another tenant's photos banned | None |
| No poison: backends take 2.6 s, and a client with 100 ms retries | Banned for good | Answered |
| No poison: 6 of 8 backends hang together, at light load | None of 44 banned, but 26 of 26 once outages forgave nothing | None |
| No poison: 4 of 8 backends say 503 for 0.3 s | None banned, but 4 once a 503 could be a crash | None |
| A bystander passes its trial at another frontend, and later loses one server there | Banned | Answered |
| A bystander's two servers come back under other names | Still quarantined after 11 minutes | Not tried again |
| A version that crashes its backend on one input in 50 | As a canary, 15% of all requests refused and no rollback, as both versions missed alike. As a mirror, 4% | Rolled back after 6 crashes |
| A canary that always fails, beside a client with a 1 ms timeout | Promoted: both versions "missed" most requests | Rolled back |
| A tenant with a share floods and hangs up | 6% to 45% of another's queries refused | None |
| A move to servers that no frontend can reach | Success reported, and every query refused | The move is refused. A first fix missed servers that had just started |

Two of the fixes each made a new way to ban a good photo. Both led to the one verdict that needed no trial: an input that was alone on a lost server.
At light load that is the usual case. Every verdict now takes a trial.

Smaller, and not tried again: `configure --place-on` hung if its model was undeployed meanwhile. A proxy with an idle stream took 30 s to end. A trial with a
short deadline starved while its servers held longer jobs. Slowness alone gave `quarantined` 3 times in 7,500, and undeploying the last model gives `unavailable`.

## What held

- **One poison through one frontend** reached two servers: under five policies, in bursts of 20, from a client that hangs up, as a hang, by killing whole servers, through
  a mirror, and with a stolen receipt. Through three frontends at once it reached up to six, which is the stated limit.
- **Receipts.** 3,211 requests had one that was replayed, damaged or another tenant's, or came with changed rows or absurd clocks. Each got its own answer, or `deadline` for some of the clocks. No node ended.
- **Resized photos.** 463 reconstructions of JPEGs and PNGs, of many sizes, colour modes and orientations, were within 0.015 of their exact probabilities, with frontends freezing behind a proxy.
- **Streams and the proxy.** Through 31 kills, drains and freezes of frontends, all 6,369 messages and 3,470 requests were answered once and exactly. Bad messages and the loss of every
  frontend did not end a stream. A revoked token stopped working in one.
- **Two operators at once** gave random orders to deploy, undeploy, roll out and place, some killed half way, for three runs of 200 s. The fleet always came to serve what `status` said.
- **Shares** held under a placement, across two models, through a proxy and against stale receipts.

Not tried: etcd, TLS, hangs in the embedded runtime, and an input that crashes only the parity model.
