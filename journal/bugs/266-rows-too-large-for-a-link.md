# 266. A row of over 16 MiB cut every link

**How it showed.** Such a model deployed and was never served, and its queries cost other models a fifth of their answers.

**The cause.** A server ends a link that brings a larger message, and nothing checked a row against that.

**The fix.** `deploy` and `up` refuse a model whose pixels or parity queries would not fit. A frontend refuses any row that would not, which
covers versions that are deployed already, and floats that cannot travel as pixels.

**The test.** `test_no_row_is_taken_that_a_server_would_not_take`. It failed without the fix, and the review's two reproductions no longer
show the bug.

**The attack.** On real processes, an independent attempt sent rows of 16,773,120 bytes, which is 3 KiB under the limit. They were answered, and no link was cut.
