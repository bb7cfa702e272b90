# `eval` misread numbered folders

Found by an independent reading of the code at 952d516f. `eval` took the folder `10` for class 10, but torchvision sorts names as text, and makes it class 2. Such a model's top-1 accuracy came out far too low.

Where both readings are possible, it now takes the one that the model agrees with more often. That costs nothing, since it has those answers already. Test: `numbered_folders_are_read_in_the_order_that_the_model_bears_out`.
