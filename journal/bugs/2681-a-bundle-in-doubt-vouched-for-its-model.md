# A bundle of unknown form vouched for its model

Found by an independent test of models at 11ee8e25. A tagger was trained with no `--form`, and its bundle's `model.onnx` then deployed alone. Three tags near 0.98 were served as 0.40, 0.32 and 0.29.

A manifest beside the file settled the form if it said `logits`, which one of unknown form says too. It now counts only without `may_be_tags`. The cost is that such a file needs the flag for its scores, as it does anywhere else. Test: `test_a_bundle_of_unknown_form_does_not_vouch_for_its_model`.
