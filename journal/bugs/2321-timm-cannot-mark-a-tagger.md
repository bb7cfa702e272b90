# timm's configuration cannot mark a tagger

Found by an independent test of models at 952d516f. Any configuration of timm's counted as saying "classifier", though it has no field for that. A tagger beside one was trained with no word of tags, and its reconstructions had none of the model's 138.

Such a model is now a classifier only if it has one of ImageNet's numbers of classes, or its logits on noise average over -0.5. A photo lacks most tags, so a tagger's lie lower, and their form is then [unknown](2320-logits-of-an-unknown-form.md). Test: `test_timms_configuration_does_not_show_a_tagger_to_be_a_classifier`.

**Cost.** A fine-tuned classifier whose logits have drifted below that needs `--form logits` for its probabilities. We had no real fine-tuned model or tagger of timm's to try.

**Still open.** A tagger with about as many likely tags as unlikely ones is taken for a classifier, as in timm's own pipeline, with a note. Its files and its outputs are those of a classifier. Doubting all of them would take the probabilities from every fine-tuned classifier on the hub. The expected failure is `test_nor_does_it_if_half_of_the_tags_are_likely`.
