# Logits that are in doubt stop the command

Found by independent tests of models at 5ad347da and 952d516f, and left open by [2320](2320-logits-of-an-unknown-form.md) and [2321](2321-timm-cannot-mark-a-tagger.md). A tagger's logits still went through a softmax if timm's configuration was beside it and about half of its tags were likely, or if it was a new version of a model that served as a classifier. A bare classifier was stored, and its clients then met `"scores": null`.

**Cause.** Both rules took a hint for evidence: the level of the logits, and another version's form. The null moved the question from the operator, who can answer it, to the client, who cannot.

**Nothing in the files can answer it.** timm writes the same configuration for both kinds. Nor do the weights show it. Adding any number to all of a classifier's logits changes none of its probabilities, so every tagger's weights are also some classifier's.

| If nothing settles it | Who pays |
|---|---|
| Take it for a classifier, as 0.4 did | A tagger's clients, with wrong scores that say `exact` |
| Serve it with no scores | A classifier's clients, once it is live |
| **Stop, and name `--form`** | The operator, once, before anything is stored |

**Fix.** `deploy`, `up` and `train` stop. The manifest's `may_be_tags` is gone, with the null and the special training. These still need no flag:

- A transformers classifier, and timm's with ImageNet's classes. A thousand labels of its own, there or in `--labels`, no longer pass for those. Nor does a configuration for another number of classes: an independent test of this fix found a tagger of five beside its base's.
- Logits that add up to 0, and a model that takes only tensors.
- Photos sorted into the model's classes. That now takes a kappa of 0.5, since two albums match two tags half of the time.
- A bundle's own `model.onnx`, by its manifest.
- A version that is stored as a classifier already, so that a command from release 0.4 can be run again. That stores nothing new, and nor does `--if-new` for a model that the store has had.

**Cost.** A script from release 0.4 that deploys or trains any other bare classifier for photos now fails until it passes `--form logits`, which 0.4 takes too. So does one for a timm model that was fine-tuned on other classes. "No hub classifier needs a flag" and "never guess" cannot both hold for those, and we kept the one that protects the answer. Clients of 0.4 always get their scores again.

Tests: `test_a_taggers_bare_logits_are_not_taken_for_a_classifiers`, `test_nor_are_they_as_a_new_version_of_a_classifier`, `test_timms_configuration_does_not_show_a_tagger_to_be_a_classifier`, `test_a_bare_classifier_gives_probabilities_or_is_not_deployed`, `test_a_bare_taggers_logits_are_rebuilt_with_their_tags`.
