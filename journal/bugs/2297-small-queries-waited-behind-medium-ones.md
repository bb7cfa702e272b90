# Small queries waited behind albums and large answers

**Found by** an independent test of the clients at 952d516f.

**How it showed.** On a link of 200 Mbit/s that was under 40% busy, a proxy missed 24% of small queries beside albums of ten 0.9 MB photos, and over 40% beside answers of 6 MB. Sent directly, they missed 0.1%.

**Cause.** [2103](2103-queries-waited-behind-an-upload.md) set apart only requests of over 1 MiB, and never looked at answers.

**Fix.** Those of 64 KiB to 1 MiB have connections of their own too. To put them with the larger ones would have made every ordinary photo wait behind those. A request counts as long as the last answer to one of its model and about its length. The same runs now miss none beside albums, and 5% beside large answers.

**What is left.** The first large answer of a kind is a surprise. Requests of one size still wait for each other, so a photo can wait behind an album.

**Test.** Both cases of `test_a_small_query_does_not_wait_behind_a_medium_one` failed without the fix.

**Cost.** A proxy that carries photos has one more connection to each frontend, and its first photo waits for that.
