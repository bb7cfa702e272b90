# Fixes to how models are read, held back

[The patch](2129-model-fixes.patch), against 5ad347da, takes an output's form, the recipe and the labels from a model's files, refuses several softmaxes, decodes JPEGs whole in new bundles, and calibrates confidence on the data's own classes.
It is not applied, because 12 of about 540 tests failed with it. Three of those, in `test_canaries.py`, were not traced.

With it, a tagger's bare logits still pass for a classifier's, CLIP's encoder still does not export, and JPEGs of over about 27 megapixels become `too_large` by default.
