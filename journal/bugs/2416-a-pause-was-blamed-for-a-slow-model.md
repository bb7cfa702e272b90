# 2416. A pause was blamed for misses that were certain

**Found by** a run of the tests under pauses, in which `test_a_deadline_under_the_models_time` failed five times in eight.

**Cause.** A pause of an eighth of a query's time was always its cause, though the model never ends in time.

**Fix.** After four misses for a slow model with no exact answer between, a pause is blamed no more than a queue is.

**Test.** `a_pause_is_not_blamed_where_the_model_is_always_too_slow`. **Cost.** None.
