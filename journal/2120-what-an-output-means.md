# An output's meaning was guessed

Found by an independent test of models and photos at 5ad347da. A tagger's 0.96 was served as 0.40, ratings went through a softmax, and a box passed for class scores. `problem_type` was not read, and an output in doubt dropped out of the choice, which left the box.

The configuration now settles the form, an output in doubt still competes, and values picked for each photo, as a detector's are, are in doubt. `train` asks the executable, so its copy of the rules is gone. The cost is that scores beside an unnamed vector need `--output`. Tests: `test_a_configuration_says_what_the_scores_mean`, `test_train_and_deploy_read_a_model_alike`.

**Still open:** a tagger's logits with no configuration pass for a classifier's. A classifier's logits less a constant are the same classifier and also a valid tagger, so no rule on the file or on unlabelled photos can separate them. Demanding `--form` would break the documented `train` and `deploy` commands for every bare classifier. Rebuilding on the model's own scale needs each member's log-sum in the parity output, which is a new format. Neither was built. The expected failure is `test_a_taggers_bare_logits_are_not_taken_for_a_classifiers`.
