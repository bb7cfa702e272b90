# 7501. Refusals were late by choice

**Found by** an independent review of the design at `db498c4a` (RD2, RD18, RD25). It held that each of these traded the first promise for something else.

| Late | What it bought | Now |
|---|---|---|
| In an overload, once refusals were late they got an eighth of the CPU | Answers | **Tried, and taken back,** since far more refusals were then late, and nothing was answered ([7550](../7550-what-timely-refusals-cost.md)). |
| A large request on a quiet connection, after a freeze of 30 to 128 ms | An idle frontend woke 8 times a second | It wakes 500 times a second while it has any connection. `FastTicks` and `Stamps` have gone. |
| A hasty request or a stream, while a proxy checked a new token | Strangers' bodies stayed unread | The proxy looks for the `timeout` in the first 48 KiB, which a stranger may hold anyway, and does so for streams too. |

**Tests.** `test_a_brief_freeze_is_noticed_on_a_connection_that_has_long_been_quiet`, and two former expected failures in `test_new_tokens.py`.

One test asked for the trade itself. `test_an_idle_connection_hardly_wakes_its_frontend` now asks that of a frontend with no connection.

## What has no fix

| Row | Why | Bound |
|---|---|---|
| RD2 and RD3, beyond the rate at which a core can refuse | Each refusal is a read and a write. | 35 to 67 µs for each open request, and up to eight times that in a lasting flood. |
| RD22, RD24 | A `timeout` that lies at the end of a compressed body cannot be known before that is decompressed. | 170 to 319 ms for 15 MiB. |
| RD23 | The review advised deleting `HiddenTimeouts`, so that no such body is refused on a guess. We kept it. It refuses only while the tenant's own threads have a backlog, and says `overloaded`, which is true and in time. Without it, every compressed request with the default deadline would be refused up to 10 s late in that backlog. | A quarter of the deadline at a proxy, and three quarters at a frontend. |
| RD19 to RD21 | Linux has no write that fails after a given time, a response has one moment, and pipelined responses have one order. | As in PROMISES.md. |

**Left.** While it checks a new token, a proxy still holds a request for up to 20 ms if its `timeout` lies beyond 48 KiB, or if it has none and its model's deadline is shorter than that.
