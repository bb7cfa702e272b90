# 5503. Tests froze a server at random

**Found by** CI, in which `test_a_refused_row_is_never_a_guess[http]` failed with "no frozen server held a row". An independent review repeated that once in 364 runs, and a sibling once in 82.

**Cause.** The tests sent a new request for each server, froze that server, and hoped that it held a row. Routing is random, so they drew five or ten times. Those that assert that nothing is rebuilt passed without testing anything when the freeze missed.

**Fix.** `tests/freezing.py` waits until earlier jobs have ended, sends one request, and reads from the servers' metrics which have begun its rows. It freezes the one that has most, once it is too late to run them again. Nothing is repeated. The test of refused rows sends one row for each lane, so that no second copy can start.

**What the luck had hidden.** Four copies of a new input have three jobs and no group, so no freeze can lead to a reconstruction. The case "four copies" and the test of photos passed only from their second draw, when the input had been answered. The first now has it answered beforehand, and the second sends four photos.

`test_groups_of_files_are_rebuilt_as_their_rows_would_be` had been changed to repeat `bench` until a run had a reconstruction. We first ran it once with `--policy=coded`, which keeps an idle fleet from running every query twice.

**Twenty runs of each, seven at a time on three cores, found two more.**
- Over gRPC the test of refused rows failed 3 times. A frontend that was slow to read a request says `overloaded`, as documented, in place of counting the refused rows. The test takes either refusal, and `test_overload_is_refused` holds the count and the hint.
- The test of files rebuilt nothing in 12 runs, as starved servers left no room for parity. With `--policy=coded` no file travels either, so that change was wrong. It now freezes the holder of one of four files, and compares the result with that of rows. A second test keeps the run under stalls.
