# A long path passed for a silence

**Found by** an independent test of the clients at 11ee8e25. Release 0.4 has it too.

**How it showed.** On an idle link of 10 Mbit/s with a round trip of 40 ms, a photo of 200 kB with 0.4 s was answered through a proxy with one frontend. With four, it was uploaded to each and refused, 7 times of 7.

**Cause.** A round trip of over a quarter of the usual deadline is taken for a stall, and left out of the estimate. So a longer path was never learned, and each frontend passed for silent before it could speak.

**Fix.** The proxy also keeps each frontend's quickest round trip, however slow, since no stall can raise that. It begins as a third of the time that connecting took. No wait for a receipt or a ping is under five quarters of it, within the old limit of a sixth of the call's time. All three photos of the test were then answered, from one copy each.

Counting slow samples in the mean would have let stalls pass for a slow network again.

**Tests.** `a_long_path_does_not_pass_for_a_silence` failed before. `a_slow_start_passes_for_a_long_path_only_until_a_quick_receipt` holds the limit.

**Cost.** A frontend that was slow to connect is left later, until its first receipt. A path that grows longer while a proxy runs is still not learned.
