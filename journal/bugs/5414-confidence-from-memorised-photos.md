# 5414. Confidence from memorised photos

**Found by.** An independent trial as a new user at db498c4a.

**How it showed.** A fine-tuned model's reconstructions claimed 0.98 or more for a tie, and wrong ones passed `min_confidence`.

**The cause.** Given `train` and `val`, we held photos out of `train`, which the model knows by heart. They had no close call, and the curve gave narrower gaps the confidence of the narrowest that it had seen.

**The fix.** Held-out photos come from `val` or `test` if there is one. Each point of the curve is also capped by the number of photos whose gap is no wider than the next point's, so that with none it is 0.5. That protects close calls when we cannot tell that the photos were learned. For the rest of that case there is only a warning, if the model is right on 99% of them.

**The test.** `tests/test_train_honesty.py`.

**The cost.** `eval` on a set with no `test` part reads the photos that calibrated the curve, though nothing learned from them. A model with few close calls understates its confidence in those.
