# 225. `/classify` rescaled a model's probabilities

**How it showed.** For a softmax in int8, 100 of 100 exact scores were off, by up to 0.03.

**The cause.** The decoder's conversion, which makes a classifier's scores add up to 1, was also used for what clients see.

**The fix.** Only logits are converted. A reconstruction has been brought into range already.

**The test.** `test_classify_gives_the_models_own_probabilities`. It failed without the fix, and the review's reproduction no longer shows
the bug.

**The attack.** Real fleets served probabilities with zeros, with 1e-30, and that add up to 0.98 or 1.02. Photos got them bit for bit by `/classify`, HTTP and gRPC, at a frontend and through a proxy.
