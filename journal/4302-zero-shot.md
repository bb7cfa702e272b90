# 4302. Zero-shot labels

## The problem
SigLIP deployed only as an embedding. A user who wanted tags wrote an export script, and ran it again for every change of labels, at 370 MB each.

## Options
| | For | Against |
|---|---|---|
| Frontends multiply an embedding by the labels' matrix | One model serves any labels | A new bundle format, and an embedding cannot be rebuilt |
| Export the text half to ONNX too | No PyTorch for new labels | A second export of 440 MB, and the tokenizer still needs transformers |
| **Add one layer to the image half's export** | It is an ordinary tagger to everything else, 0.5 included | Each version is a whole bundle in the store, and int8 is made anew |

The cache keeps each label's row by itself, so a list that only drops or reorders labels never imports PyTorch. Labels are read one at a time, so that a row does not depend on its batch, and a list gives the same digest again. The labelled model's weights point into the export's own file through a hard link, so a list takes 224 kB of the cache in place of 355 MB.

## Results
[4302-zero-shot-check.py](4302-zero-shot-check.py) sent 300 of ImageNet's validation photos to a fleet with SigLIP-base and 30 broad labels, and ran transformers on the same. All 300 top labels were the same, and no top score differed by 0.00001.

**None of those photos had a tag at the default threshold of 0.5,** so the sets of tags agreed trivially. SigLIP's probabilities for broad labels are tiny. I kept 0.5, which every tagger has, and `deploy` now names `--threshold 0.001` and `--form logits`. At that threshold int8 kept the very set of tags for 97.7% of photos in 83 ms, and bf16 for 99.0% in 167 ms.

CLIP could not be downloaded, so it is checked only with random weights, against the same pipeline.
