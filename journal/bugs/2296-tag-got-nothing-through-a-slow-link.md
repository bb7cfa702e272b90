# `tag` got almost nothing through a slow link

**Found by** an independent test of the clients at 952d516f.

**How it showed.** On 10 Mbit/s, with photos of 5 MB and four frontends, two minutes sent 29 photos' worth and gave 5 lines.

**Cause.** A body had ten seconds in all, however steadily it came, and was then called `stalled`. `tag` shared the link among many uploads, and retried them just as widely.

**Fix.** A body gets as long again whenever 256 KiB have come, up to a minute. `tag` begins with 4 MiB under way, adds each photo that is through within 15 s, and halves the amount after one that is not.

That gave 14 lines. Its uploads also delayed the frontends' replies, so they passed for silent and each photo went twice. The most that a proxy waits for a ping now grows with `--patience`, and `tag`'s waits 1.9 s. That gives 28 lines for the 29 photos' worth.

**Tests.** `test_a_body_that_keeps_coming_has_not_stalled` failed without the fix. `a_slow_link_makes_no_upload_late_and_a_quick_one_is_filled` runs the window on a simulated clock.

**Cost.** A client with a token can hold a body's memory for a minute in place of ten seconds, if it keeps sending. `tag` takes a few round trips to reach its full width, and seconds in place of a fraction of one to leave a frozen frontend. A photo that needs over a minute by itself still cannot be sent.
