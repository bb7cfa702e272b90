# 947. An advised timeout left out the second decoding

**How it showed.** A lossless WebP with a run of zeros was refused three times of three with the `timeout` that it had been advised to set, on a very busy machine. Such files took 330 ms of CPU, and the same pictures without such a run 142 and 182.
Each refusal came at its deadline, since that does not wait for the decoder.

**The cause.** The advice allowed for one decoding on a core three times slower than a quick one. [The second decoding](620-zeros-stood-in-for-a-photos-end.md) left half of that margin.

**The fix.** The advice allows for two decodings of any photo. To look for zeros first would hold up the thread that serves queries. The estimate that refuses a photo at once is a least time, and stays as it was.
The cost is that most photos are advised a longer `timeout` than they need. It is still advice: that machine took four times the estimate or more for one decoding.

**The test.** `test_the_timeout_that_would_do_allows_for_two_decodings_on_a_slow_core` in `tests/test_photo_deadlines.py` failed without the fix. It checks the sum, since a test cannot choose how slow its core is.

**The attack.** It was only read, and we found nothing.
