# 2473. What only nodes of release 0.3 needed

**Found by** a review after [2202](2202-peers-of-release-0.3.md), which had left the fleet's part.

**Change.** These are gone:

- the second record that each process wrote for 0.3's commands;
- the check before a version was revived, and the other doubts about nodes that know no epochs;
- the recall of one bundle, which 0.4 sends only to a server of 0.3;
- the warning about bundle formats, since 0.4 loads the same ones.

**Tests.** `test_reports_are_whole_again_beside_release_0_3` and the tests of a recall's bytes and signature went with them. `test_a_store_that_an_earlier_release_wrote_opens_whole` still passes for both releases.

**Cost.** Commands of 0.3 no longer find a node of this release that is cut off. A node of 0.4 that is killed leaves one small key behind.
