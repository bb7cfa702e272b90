# 4403. Tests that failed at times

## A slow canary was promoted
`test_a_slow_canary_goes_though_requests_that_name_it_fill_the_servers` failed in about one run in ten, at `db498c4a` too.

**Cause.** A canary was too slow only if it had missed every request that did not name it. One of those had the same input as a named one whose job was about to end, and [got its output](../1830-copies-cover-each-other.md) in 39 ms. We first guessed that the slow model had become quick on this processor, but it took 0.8 s.

**Fix.** Nine in ten now suffice. So a sound canary can be rolled back in a somewhat smaller overload, if requests name it too. The test is unchanged.

## A refusal during a vote, since [mended](4521-a-query-counted-on-servers-that-left.md)
`test_two_that_differ_with_no_third_raise_an_alert` failed in 4 of 126 runs on a crowded machine, and in none of 30 at `db498c4a`, which is too few to tell the two apart. Twice, 4 rows of 97 were refused as `unavailable` within 50 ms. Once it was `overloaded`. No answer was wrong.

We guessed that a row's ten tries ran out on full servers before the two disputed ones differed. In the core's harness, 200 such orders of events refused nothing, so nothing was changed. Another guess, not tried, is that a spot check makes the third server reload just then. [2412](2412-a-refusal-during-a-vote.md) mended an earlier cause.

## A canary that had just crashed backends was promoted, since [mended](4520-a-promotion-did-not-wait-for-servers.md)
`test_a_canary_is_not_promoted_though_the_backends_that_it_crashed_are_back` failed once in the whole suite, and in none of 20 runs by itself. The canary was promoted with no pause, just after ten losses. The code that counts them has not changed since `db498c4a`. Our guess is that a server's last counts can leave before its latest losses have been added to them. That was not confirmed.
