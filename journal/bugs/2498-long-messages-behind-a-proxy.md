# Long messages behind a proxy

## A download passed for a silence

**Found by** an independent test at e63038ca. On an idle link of 5 Mbit/s, a 3 MB answer was fetched four times and then refused, though it takes 5 s of its 10.

**Cause.** The reply to a ping was behind the answer, and only whole frames were heard.

**Fix.** Each piece tells when the answer should end. Its call stays if that is in time, and one behind it if that leaves half of its time. The link is not given up meanwhile. It is now answered in 5.1 s. At first a call stayed even for a download that would end too late, which a second test found.

**Tests.** `a_call_stays_while_its_long_response_comes_and_one_that_cannot_wait_for_that_moves` and `a_call_moves_if_its_long_response_would_come_too_late`. They use the new event, so they could not be run without the fix.

## A photo waited behind an album

[2297](2297-small-queries-waited-behind-medium-ones.md) left classes that were sixteen times as wide as their smallest member. They are now four times. Both cases of `test_a_photo_does_not_wait_behind_an_album_of_ten` failed before.

**Cost.** Up to two more connections to each frontend.

**What is left.** `test_nor_behind_one_of_three` and `test_a_small_query_does_not_wait_behind_the_first_large_answer` are expected to fail. Interleaved frames would mend both. We did not build them.
