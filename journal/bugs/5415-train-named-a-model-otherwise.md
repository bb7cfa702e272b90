# 5415. `train` named a model otherwise

**Found by.** An independent trial as a new user at db498c4a.

**How it showed.** `resnet18.a1.onnx` became `resnet18-a1`, and Triton's `photos` became `model`, so version 2 was a second model. `train` refused Triton's folder, and `deploy` refused a saved model in a folder named by a number.

**The cause.** Each command had its own rules for finding and naming a model.

**The fix.** `source::find` does both for every command. A folder with a configuration and no file in Triton's layout is a saved model.

**The test.** `test_train_and_deploy_give_a_model_one_name`.

**The cost.** Whoever serves a name that `train` made up must now pass it as `--name`.
