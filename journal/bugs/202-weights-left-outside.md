# 202. A bundle was confirmed without its weights

**How it showed.** `deploy` stored 1,155 bytes of a model of 63,000. After the user exported again, a restarted server gave other answers
under the same digest.

**The cause.** Only the main graph's initializers were taken in. ONNX Runtime read the rest from the process's working directory.

**The fix.** `weights.rs` walks every message of ONNX that can hold a tensor: subgraphs, attributes, functions and sparse tensors. Its
Python twin walks by protobuf's own descriptors. `Bundle::open` uses the same walk to refuse a model that still refers to a file, so no node
loads one, nor hands it to a backend. A bundle that was stored in that state must be deployed again.

**The test.** `test_weights_are_taken_in_wherever_they_are` in `tests/test_whole_models.py`. It failed without the fix, and the review's
reproduction no longer shows the bug.

**The attack.** One independent attempt read the walk and reran the reproduction. Another put the weights in a function's default attribute, in a branch within a branch, in a branch within a function, in a sparse constant and at an offset. After each `deploy` the file was zeroed, and a real server ran in its folder. All five gave the original model's scores.
