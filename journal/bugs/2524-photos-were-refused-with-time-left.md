# Photos were refused with time left

Found by the outside checker on a crowded machine ([1720](../1720-workers-kernels-and-quarantine-checked.md)). 25 small PNGs got `deadline` with 30 to 36 ms left, for a model of 20.

**Cause.** A frontend gave up on a photo as soon as less than the model's median time was left, even in the middle of decoding it. But half of all runs beat the median, and a crowded spell leaves it too high for a while. A tensor with as little time is sent, and may be answered. If a core was merely starved, the refusal also told the client to send a smaller photo.

**Fix.** A photo that takes under 10 ms to decode is now treated as a tensor is, and no decoding is abandoned before the deadline. The model's time still decides two things. A photo that could not have been answered even on arrival is refused at once, with the `timeout` that it needs. One that waits behind others until too little is left is `overloaded`, so a backlog still spends nothing on hopeless work.

With a model of 1 s and a frontend that was frozen until 0.85 s were left, the refusal came at once, and now the query runs until its deadline. Test: `test_a_photo_that_was_held_up_is_not_refused_while_it_may_be_answered`.

**Cost.** Such a photo now takes a server's time, and its refusal comes later if it misses.

**The other untrue reasons** were tried again on real processes, and none came back. Batches of 200 rows that the model fails on, equal or not, all got `model_failed` within 0.3 s. Of 180 batches and photos around an idle frontend's limits, live and in the background, each was answered or `too_large`, and none `overloaded`.
