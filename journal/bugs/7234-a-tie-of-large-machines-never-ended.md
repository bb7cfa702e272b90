# 7234. A tie of large machines never ended

**Found by** an independent test of the checks at `ed0c19fc`.

**How it showed.** Two machines of twelve servers differed. The store filled with accusations, and the sound machine stayed disputed after a third had joined.

**Cause.** Each new pair of their servers began a dispute over another input, which every repeated vote spread to more servers. A frontend kept 64 rechecks, and the store kept those that it dropped for good.

**Fix.** No new dispute begins between disputed servers whose machines have one already. A frontend keeps 256.

**Test.** `test_a_tie_of_large_machines_floods_no_store_and_ends_when_a_third_joins`. A test on the core's harness did not show the bug.

**Cost.** Each recheck holds its input, so a frontend may hold four times as much for them.

**Left.** A tie of over 256 servers and inputs still drops rechecks.
