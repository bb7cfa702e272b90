# When logits that are in doubt stop the command

Found by independent tests of models at 5ad347da and 952d516f, and left open by [2320](2320-logits-of-an-unknown-form.md) and [2321](2321-timm-cannot-mark-a-tagger.md). A tagger's logits still went through a softmax if timm's configuration was beside it and about half of its tags were likely, or if it was a new bare version of a model that served as a classifier. And a new bare classifier's clients met `"scores": null`.

**Nothing in the files can settle it.** timm writes the same configuration for both kinds. Adding any number to all of a classifier's logits changes none of its probabilities, so every tagger's weights are also some classifier's.

**Fix.** If a configuration leaves the form open, `deploy`, `up` and `train` stop and name `--form`, before anything is stored. The level of the logits no longer counts. These need no flag:

- A transformers classifier, and timm's with ImageNet's classes. A thousand labels of its own, there or in `--labels`, no longer pass for those. Nor does a configuration for another number of classes. Independent tests of this fix found the last two.
- Logits that add up to 0, and a bundle's own `model.onnx`, by its manifest.
- Photos sorted into the model's classes. That now takes a kappa of 0.5, since two albums match two tags half of the time.
- A command that stores nothing new, as when one from release 0.4 is run again.

**What failed.** We first stopped for bare models too, and deleted the null. That ended both guesses, but most bare classifiers look like taggers, the demo's among them. 21 of our 87 reproductions of other bugs, written against release 0.4, could no longer deploy or train their models, and many of those send only tensors. Refusing so many ordinary commands did more harm than the guess, so bare models are again as in 2320.

**Cost.** A timm model that was fine-tuned on other classes needs `--form logits`, which release 0.4 takes too. "No hub classifier needs a flag" and "never guess" cannot both hold for it, and we kept the one that protects the answer.

**Still open.** A new bare version of a model that is deployed as a classifier is taken for one, with a note. The expected failure is `test_nor_are_they_as_a_new_version_of_a_classifier`. Any other new bare classifier whose logits do not add up to 0 has no scores in `/classify` without the flag (`test_a_new_bare_classifier_has_probabilities`).

Tests: `test_timms_configuration_does_not_show_a_tagger_to_be_a_classifier`, `test_nor_does_that_of_the_classifier_that_it_was_made_from`, `test_so_does_a_bundles_own_model`.
