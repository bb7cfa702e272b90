# A model could take in a binary secret

Recorded in journals 621 and 946, with an expected failure. A downloaded model named a file beside it as its weights, and `deploy` copied that into the bundle. A list of keys' endings could never be whole, and any bytes pass for weights.

The list is now of the names that exporters give to weights, judged after links are followed. `train` asks the executable, so its copy of these rules is gone. The cost is that a model with a file for each tensor, or with a name of its author's choosing, must first be saved as one file. Tests: the last two in `tests/test_whole_models.py`.
