# Only the address changes

## The problem

We spoke the Open Inference Protocol, and Triton's users call more than that. `perf_analyzer` stopped at
once for want of the model's config. A stream hung for 10 s, because every call was read to its end before
its method was looked at. `get_inference_statistics()` said that there was no model `stats`. An output
in shared memory was ignored, which looks like success.

## What we chose

[What is offered](../docs/triton.md) is whatever means the same across a fleet as on one machine. The rest is refused
by name. `perf_analyzer` 2.51 runs in `tests/test_perf_analyzer.py`, over HTTP, gRPC, a stream, and a proxy.

**The order of a stream's responses.** A client that gives no ids can only go by order. But in order, one
straggler holds up every request behind it, which is the very thing that tailcut is for. So a response with
an id leaves at once, and only the others wait their turn.

**A stream has a task of its own.** The short way is to make the response's body drive the requests.
But hyper stops polling a body whose client does not read, and the requests under way would then
hold their share of `--max-buffered-mb` for ever. On a task they finish, and the stream is ended.

**A stream's deadline is not its requests'.** A unary call's gRPC deadline is its `timeout`. A stream
opened for an hour would then give each request a minute, and no reconstruction until that had passed.

**`unsupported` is HTTP 400,** not 501, which load balancers count against the frontend.

**Statistics** have no honest split into queueing and running, since a request's rows do both on several servers
at once. With tenants they are left out of the server's extensions, and `perf_analyzer` then does without.

**Health and reflection** come from `tonic-health`'s messages and `tonic-reflection`. Our `.proto` holds
only the fields that we use, so a test fetches it by reflection and checks each field against `tritonclient`'s.

## What we guessed wrong

We took `perf_analyzer` to be done when it ran on the demo's model, which takes bytes. On a float model it stops at its first
request. Its default data is random bytes, so one value in 256 is NaN, and we refuse those. Letting them through as exact only
would not help: EfficientNet-Lite0 then gives NaN for every class, which is an error of its own. Triton returns the NaN. We kept
both rules, so a float model needs `perf_analyzer -z`, and the error says so.

It also aborted on a version named `v-a`, since it parses the statistics' versions as numbers. So we list that extension
only while every version is one.

Taking files as `bytes_contents` reopened an old hole: an empty one is two bytes on the wire and 32 in
memory. The count of a request's parts, made before it is decoded, now goes down to the files.
