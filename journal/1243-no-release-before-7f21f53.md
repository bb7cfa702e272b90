# 1243. The control plane knows no release before 7f21f53

Release 0.2 dropped fields that it did not know, and its nodes left no trace. Making up for that took second copies of settings, a search of etcd's history, nodes that wrote on commands' behalf, and 17 s of watching older servers. Three known bugs remained that no code could mend ([527](bugs/527-settings-outlived-a-second-undeploy.md), [682](bugs/682-one-older-release-dropped-what-another-set.md)).

All of that is deleted, with its tests. A fleet of 0.2 must pass through `7f21f53` first.

What reads stored data stays, whoever wrote it: versions with no recorded interface, models with no rank or no key for settings, and a cache's mark in a bundle store. The section `lasting` stays too, since `7f21f53` takes the models' order from it. `test_a_store_that_the_previous_release_wrote_opens_whole` compares both releases' readings, on a folder and on etcd.
