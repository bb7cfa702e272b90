# 5103. An upgrade gave two exact answers

**Found by** an independent test of the known issues at db498c4a. With one of two AVX2 servers upgraded from 0.5, exact answers were up to 4.2 apart. An independent test of the upgrade from 0.6 then found two more faults in the work since that release: its precedents did not parse and were overwritten, which moved embeddings by up to 0.99, and its int8 versions no longer took AVX2 servers.

**Cause.** Each server mended the arithmetic as it was upgraded. A precedent had gained a field with no default. And a server took 0.6's answers for its own, though they do not say whether our kernels run the whole model.

**Fix.** [A version keeps its method until one order](../5100-a-version-keeps-its-method.md). A precedent of 0.6 is read as it is, with any libraries. A server records such a version for itself, and `record-answers` with no argument renews it.

**Tests.** `test_scores_that_an_earlier_release_got_wrong_change_at_one_order`, `test_a_server_of_0_6_stays_out_of_a_new_version_that_it_would_alter`, `test_both_releases_share_any_other_version` and `test_a_precedent_of_release_0_6_holds_for_this_one`. The test of 0.5's saturation used to expect the change server by server, and now expects it at the order.
