# A classifier's next version names its form

Found by an independent test of models at 5ad347da, and left open by [2520](2520-logits-in-doubt-stop-the-command.md). A bare tagger's logits went through a softmax if its model was deployed as a classifier. That is the usual case for a tagger from release 0.4, which took every one for a classifier, so each new version inherited the mistake.

**Fix.** In that case alone, `deploy` and `up` stop and name `--form`, before anything is stored. A command that stores nothing new still needs no flag, so one from release 0.4 can be run again.

| Other ways | |
|---|---|
| Store it with its form unknown | Its rollout is then refused, since clients would lose their scores, and the version's name is spent. |
| Inherit the form if the file is the same | The record does not say whether the earlier form was stated or guessed. |

**timm's configuration no longer stops a command.** 2520 stopped for a timm model with classes of its own, and not for the same file with no configuration, though the doubt is the same. Both are now served as in [2320](2320-logits-of-an-unknown-form.md): tensors and ordered labels with no flag, and scores with it. That deletes the second kind of doubt from `deploy` and `train`. Scores with no flag would be a guess, since every tagger's weights are also some classifier's.

**Cost.** A script that deploys each retrained classifier as a bare file, and that takes photos, needs `--form logits` from its next version on. Release 0.4 takes that flag too. While a fleet still has frontends of 0.4, those give a softmax for a timm model of unknown form, as they always have.

Tests: `test_nor_are_they_as_a_new_version_of_a_classifier`, `test_timms_configuration_does_not_show_a_tagger_to_be_a_classifier`.
