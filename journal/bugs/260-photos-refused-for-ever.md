# 260. A slow first timing refused photos for ever

**How it showed.** A frontend that first timed a model on slow servers still refused every photo 70 s after they had healed.

**The cause.** A photo is refused if decoding would leave the model less than its best time so far. That time falls only when queries run.

**The fix.** Once a tenant's photo has been refused so, one every 250 ms is decoded whatever that leaves the model. Those either miss or
bring the timing down. It costs at most four wasted decodings a second for each tenant and version, and such a miss does not say which
`timeout` would do.

**The test.** `test_photos_are_answered_once_a_slow_model_is_quick_again`. It failed without the fix, and the review's reproduction no
longer shows the bug.

**The attack.** A real frontend was timed on a slow server, which was then replaced. Batches of two large photos over gRPC, with `exact_only`, were refused three times and answered after 1.4 s.
