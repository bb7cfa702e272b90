# An output's meaning was guessed

Found by an independent test of models and photos at 5ad347da. A tagger's 0.96 was served as 0.40, ratings went through a softmax, and a box passed for class scores. `problem_type` was not read, and an output in doubt dropped out of the choice, which left the box.

The configuration now settles the form, an output in doubt still competes, and values picked for each photo, as a detector's are, are in doubt. `train` asks the executable, so its copy of the rules is gone. The cost is that scores beside an unnamed vector need `--output`. Tests: `test_a_configuration_says_what_the_scores_mean`, `test_train_and_deploy_read_a_model_alike`.

A tagger's logits with no configuration look just like a classifier's: the demo's average -4.9, with one or two above 0. So `train` now stops and asks for `--form`, unless its photos are sorted into the model's classes, or each one's logits are centred on 0, as plain gradient descent through a softmax leaves them. Other bare classifiers, the demo's among them, now need the flag. Rebuilding on the model's own scale would avoid the question, but needs each member's log-sum in the parity output, which is a new format. Test: `test_logits_that_may_be_a_taggers_get_no_parity_model_by_guess`.

**Still open:** `deploy` takes such logits for a classifier's, with a note. Its tensors are right, and `/classify`'s scores are not. Stopping there would refuse every bare classifier. The expected failure is `test_a_taggers_bare_logits_are_not_taken_for_a_classifiers`.
