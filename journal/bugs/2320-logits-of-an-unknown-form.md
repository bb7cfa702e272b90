# Logits of an unknown form

Found by an independent test of models at 5ad347da, and left open by [2120](2120-what-an-output-means.md). With no configuration, `deploy` took a tagger's logits for a classifier's, so `/classify` gave their softmax as exact. `train` would not guess, but then stopped for bare classifiers that release 0.4 took, the demo's among them.

Both had one cause: a bundle had to name a form, though little depends on it. It can now say `may_be_tags`. Tensors and the order of labels are served as ever, and `/classify` has no scores and names the flag. `train` rebuilds the logits on their own scale, and learns both their order and their level.

| How to rebuild them | |
|---|---|
| `parity`, with each member's log-sum beside the pairs | Not built. It is a new format, and a tag whose logit is 9 below the top one has a ten-thousandth of the softmax, which a sibling's error drowns. |
| `parity`, with pairs of sigmoids | Not built. A classifier's best logits all saturate, which loses their order. |
| **`slots`** | Chosen. It gives logits already, and every release serves it. It is no erasure code, so `train` warns, and `--code parity` asks for the form. |

Three things still settle the form with no flag. Logits that add up to 0 on every sample, within 0.2% of their length, are a softmax's. That is far stricter than the test for centred logits that it replaces, which a tagger with even tags could pass. Photos that are sorted into the model's classes have one class each. And all versions of a model share a form, so a bare version of a model that is deployed as a classifier is one. That keeps the scores of a fleet from 0.4, and also 0.4's mistake, until its tagger is deployed with the flag.

**Cost.** A new bare classifier whose logits do not add up to 0 needs `--form logits` for `/classify`'s scores. The format's number is unchanged, so that 0.4's nodes still load the bundle, and their frontends give the softmax as before. After 1,000 steps on the demo's model, full groups agreed on 92.0% with no flag, and 92.6% with it. A tagger made of that model kept 88% of its tags in live reconstructions with no flag, and 85% with it. In 0.4 it kept none.

Tests: `test_a_taggers_bare_logits_are_not_taken_for_a_classifiers`, `test_a_bare_classifiers_logits_need_no_flag`, `test_a_bare_taggers_logits_are_rebuilt_with_their_tags`, `test_a_bare_version_of_a_classifier_keeps_its_probabilities`. The three tests of `train` that [2160](2160-the-changed-tests-checked.md) found looser pass no flag again.
