# 293. A model could read secrets

**How it showed.** A downloaded model gave a tenant the admin token or a server's key as its scores.

**The cause.** A weights file was checked by its name alone, so a link led anywhere. And a reference that stayed in the bundle
([202](202-weights-left-outside.md)) was read by each server.

**The fix.** The file's real path must lie in the model's real folder, and be a plain file that is long enough. Nodes refuse any reference,
and also models that are compiled for a device or in ONNX Runtime's own format, which we cannot look into. The cost is that a download cache
which links weights to another folder must be copied first. A model may still name any file in its own folder, so a note says which were
taken in.

**The test.** The tests of links and of bundles in `tests/test_whole_models.py`. They failed without the fix, and the review's two
reproductions no longer show the bug.

**The attack.** An independent attempt had a secret beside the model taken in (entry 441), and found that Hugging Face's cache was refused (entry 442).
