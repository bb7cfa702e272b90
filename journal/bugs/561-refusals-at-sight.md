# 561. Refusals were late as soon as a frontend was overloaded

**How it showed.** Just past what a frontend can answer, its refusals came up to 0.8 s late, and 2 s in a flood ([318](318-late-refusals-under-load.md)).

**The cause.** An HTTP refusal cost most of what an answer does. Refusals got a third of the gate's rounds at most, and overload was noticed only after two deadlines, when the first were late already.

**The fix.** In a crowd, an HTTP/1 request that is shed or out of time is refused at sight (`sketch.rs`). Its token is checked, its body is thrown away, and hyper and the parser never see it.
Of 3,000 after a freeze each took 34 µs, where it was 75, and over half of that is the kernel's. The gate calls it overload once the wait has grown by half a deadline. Refusals then get up to three quarters of the rounds.
If they have been late for four deadlines even so, they go back to an eighth, so that [161](../161-overload.md)'s collapse stays away. Without that, a flood got a third fewer answers and three times as many late refusals.

These are the offered rates a second between which late refusals began, with [562](562-finished-work-starved.md)'s fix for the last two rows. Each is one run of 3 s by the outside checker's clients and judge, on a busy virtual machine, in a
build without link-time optimisation. The frontend had one core, or two for photos.

| | Before | After |
|---|--:|--:|
| HTTP, one row | 10,000 to 14,000 | 18,000 to 22,000 |
| gRPC calls, one row | 12,000 to 20,000 | 30,000 to 45,000 |
| gRPC calls, 32 rows | 1,500 to 2,500 | None at 4,900, the most that the clients sent |
| JPEGs | 4,000 to 6,200 | None at 8,100, the most that the clients sent |

Streams had [a cause of their own](565-a-stream-waited-for-its-connection.md).

**It costs answers** between the two rates, since the CPU goes to refusals that used to wait. At 14,000 HTTP requests a second, 71% were answered where it was 76%. At 18,000 it was 38%, where it was 71%.
A request that is refused at sight counts as one query of no model, and is not told if it was also malformed.

**Still open:** beyond those rates refusals are late as before, by up to 2 s. `test_an_overloaded_frontend_refuses_in_time` is expected to fail.

**The test.** `test_a_crowd_whose_time_is_up_is_refused_unparsed` in `tests/test_late_refusals.py` failed without the fix. So did the gate's `refusals_are_in_time_for_as_long_as_the_core_can_make_them`, with the old share of rounds.
The gate's older test now takes a refusal to cost 16 µs and not 25, and asks for most of the best rate at 75,000 a second in place of 50,000, which can now be refused in time.

**The changed test, judged independently.** The old one was wrong at 30,000 a second. It asked for 20,000 answers of 40 µs, and with 10,000 refusals of 25 µs that is more than a core, so only late refusals could pass it.
Its gate made 5,040 of those a second. But its cases of 50,000 and 125,000 at 25 µs were right and still pass, and only HTTP/1 refusals became cheaper, so the new test was less strict. Both cases are back.
The companion now has 30,000 at 25 µs, where it asks for no late refusal and 15,500 answers of the 16,666 that are possible.

**The attack.** On a real frontend and proxy that woke to a crowd, we sent pipelined and chunked requests, `Expect`, two lengths, odd lengths, bare line feeds and half-closed connections. Each got one response for each request, or a 400 for bad framing.
A `timeout` in an `id` or in a tensor's bytes misled neither, but [one in another object's `parameters` did](721-another-objects-parameters.md). Over TLS, a wrong or missing token got 401. We did not try tenants' shares.
A flood from 3,000 connections still got 27,000 to 42,000 answers in 2 s. With 20 requests pipelined on each, under 1% were answered, as at `a4e8159`.
[Bursts that used to be answered were refused](720-a-draining-burst-was-taken-for-overload.md). `test_the_body_of_a_request_that_is_shed_is_never_taken_for_a_request` failed when we had the door throw away only what it had read already.
