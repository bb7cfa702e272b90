# 7109. A model could take in a neighbour's weights

**Found by** an earlier review of security.

**How it showed.** A model that named `weights.bin` had that file copied into its bundle, though it was another model's.

**Cause.** Such a name does not say whose the file is, and nothing else was asked.

**Fix.** Unless the file is named after the model, it is refused if another ONNX file that is no copy names it too, or if the graph of another framework lies beside it under its stem.

**Test.** `test_a_model_gets_no_weights_that_a_neighbour_has_a_claim_to`. All four cases failed before.

**Cost.** The neighbours are read once. Two sound models that share such a file must each be given a folder, since the thief and the owner look the same.

**Left.** A file whose graph is elsewhere has no visible owner. From a bucket only the model's own files are copied, so its neighbours are not seen.
