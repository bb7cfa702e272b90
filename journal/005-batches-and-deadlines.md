# What a batch and a deadline mean on the wire

**Problem.** A batch of N is N queries, and each can end differently. The protocol has one status
and one tensor for all of them, and parameters that can only be scalars. These are choices of
meaning, so they were tried against real clients and not timed.

## A batch with a refused row

| Option | A client that ignores our marks | Answered rows |
|---|---|---|
| Always refuse the request | Sees an error | Lost |
| Always succeed, leaving refused rows out | Pairs images with the wrong rows | Kept |
| Always succeed, with NaN in refused rows | `argmax` of NaN is 0: a guess | Kept |
| **Refuse, unless `allow_partial` is set; then NaN** | Sees an error that names the parameter | Kept on request |

Only the first and the last keep the fourth promise for unmodified code, and only the last lets an
album keep its other photos. The cost: without `allow_partial`, a refused batch has wasted the work
of its other rows, since admission is row by row.

## Marks that both clients can read

Extra output tensors would be the typed way, but would surprise clients that expect the one output
in the model's metadata. So the marks are comma-joined strings. Reading kserve 0.21 changed three things:

- Its gRPC parameters have no doubles. `confidence` is therefore repeated as text in
  `row_confidences`, even for one row, and request parameters are accepted as text.
- Its HTTP client drops `model_version`, so the version is repeated as a parameter.
- Its gRPC client always sets a 60 s deadline. We refuse a `timeout` over 60 s, but only shorten a
  long gRPC deadline, which the caller may never have chosen.

It also cannot be imported beside `tritonclient.grpc`, so its test runs in a process of its own.

## When the clock starts

At the request's head, since the client is waiting from then on. But a 12-megapixel photo takes
about 100 ms to decode (journal 04), so under a 60 ms default every camera's photo would be refused.
A longer default for photos would leave their queries with a slack deadline inside the cluster.
So a photo with no `timeout` gets the usual deadline from when it is decoded, or from two seconds
after its head if that is earlier. An explicit `timeout` always counts from the head.
