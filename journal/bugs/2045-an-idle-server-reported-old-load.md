# An idle server reported its old load

**Found by** reading. **Cause.** The average of its busy lanes moved only when a job began or ended, so an idle server repeated its last figure.

**Fix.** A report gives the average as of its own time. **Test.** `a_server_that_has_gone_idle_says_so`.

**Cost.** A little arithmetic for each report, which was not measured.
