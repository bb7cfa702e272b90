# 511. A review of the changed tests, and of the last fixes

This independent review was made at `f31e629`. Nothing was changed, and the four findings have no tests from this review.

## The changed tests

All of these verdicts come from reading the differences from `8b21706`. None of the tests was run.

| Test | Verdict |
|---|---|
| The drill `frozen_streams` | Its assertion is as it was: only `deadline` passes. Its client now sends no pings, so it no longer shows what grpcio's defaults get. That is sound, as the reason is then truly unknown. |
| The drill `flipped_bit` | Stricter: no wrong answer, where it allowed 5 s of them. That the flips took effect is still shown, by `status` naming each server. |
| The rest of `audit/` | Only additions. No limit was raised, and the drills of overload still demand a reconstruction. |
| `lab/bench/tests/checker.rs` | Stricter. The old plants expect what they did. |
| `random_faults.rs` | Stricter, as the check at 21 s is kept. The new one at 11 s excuses any complaint in a run with a late quarantine, even a broken promise, which only the run of 21 s would then catch. |
| `slow_network.rs` | Stricter: 0.045, from 0.06. |
| `deadline` in `test_client.py`, `test_proxy.py` and `test_triton_api.py` | The reason must still be `deadline`, but there are ten tries if the request "waited unread". A door that said so needlessly half of the time would pass. The `followed` case takes either reason, which is looser, and is what is now promised. |
| `test_neighbours.py` | As strict, but the count of ten rows is skipped if the machine has taken 2 s. It now also needs every row answered. Its flood is 30 rows with 60 s, where it was 200 with 20 s. |
| `test_models.py` | Looser in time: the old server need not have let go when `configure` returns. That follows the 30 s that it now keeps the model. It must still let go under traffic. |
| `test_self_checks.py` | The test that kept a wrong server in service asserted a bug. Its replacement keeps its other checks. The test of a failed reload damages the cache where it deleted it, and asserts the same. |

No other assertion in `tests/` or a crate's `tests/` was removed or loosened without a reason. `spot_checks.rs` takes third opinions out of its bound on jobs, and `versions.rs` expects the new offer.

## What broke

All four were reproduced on real processes.

1. **[422](422-a-full-backend-that-said-503.md) lets wrong reconstructions out.** A stand-in backend that always said it was ready answered one 503, and then had a wrong parity model. That 503 no longer
   counts as a break, so the other connections stay proven, and probation compares only the model's own outputs. In 5 of 11 runs some servers took 28 to 69 wrong parity outputs each, for up to 1.4 s. The one such run
   that could tell a wrong reconstruction at the client got the planted class in 39 of 93, and in 1 of 234 before. With a backend that said it was not ready, which is the path from before 422, no server
   took more than 2 in 6 runs. By reading, a model that draws random numbers has the same gap for exact answers.
2. **[490](490-long-heads-and-refused-calls-took-memory.md) lets strangers shut out tenants with long heads.** 610 connections with no token, each with an unfinished head, filled the shared 32 MiB. A tenant was then refused as `overloaded`
   with 3.6 kB of gRPC metadata, or an HTTP header of 9 kB, until they closed. Shorter heads were served. `8b21706` answers them all.
3. **[401](401-malformed-requests-rolled-back-a-canary.md) is partial.** With the canary held at 1, 150 requests with a `timeout` of 1 µs rolled a sound one back. They needed no aim, and `8b21706` promotes it.
4. **[441](441-a-secret-beside-the-model.md) misses some text.** A file with a token was accepted as weights if its 16,384th byte fell inside a character, or if it held a terminal's escape code. The same token in plain ASCII was refused.

## What held when tried

- **400.** While a promotion waited for an open request, it was rolled back, replaced, and had its command killed. Each ended on the right version, and the request was answered though its server was then killed.
- **440.** Six small JPEGs (progressive, with restarts, grey and CMYK among them) were cut at every byte of their scans and given an end marker. All 4,368 were refused, and the whole files answered.
- **443.** Through a proxy with one frontend, `ModelReady` is true for its model, and false with no error for an unknown model or version.
- **492.** 100 rows over HTTP, gRPC and a stream, half of them through a proxy, were counted as 100.
- **494.** A proxy still exits with 0 on `SIGTERM`.

## Only read

381, 402 to 405, 420, 421, 423, 442, 444, 460 to 462, and 491. No fault was found in them. Two doubts were not tried. In 400 a request takes its token after it is parsed, so one whose parsing spans the promotion
may have the old version and not be waited for. In 491 a connection keeps its part of the 32 MiB for as long as it lives, so old bursts can leave less room for long heads.
