# A deploy from release 0.4 could not be repeated

Found by an independent test of upgrades at e63038ca. A new bundle [decodes JPEGs whole](2124-whole-jpegs-by-default.md), so the same ONNX file gets another digest, and the command that had stored it failed after an upgrade. A tool that deploys at every start does just that. [2337](2337-up-after-an-upgrade.md) had mended only `up`.

Both commands now ask the store for that version's digest. If the manifest with release 0.4's `reduce_to` has it, that is the bundle, and a note says so. This reads no stored bundle, so it also holds when a lost bundle store is filled again. It replaces the code in `up`, and the search of a record's offers for its form.

It costs nothing on a query's path. Test: `test_a_deploy_of_release_0_4_can_be_repeated`.
