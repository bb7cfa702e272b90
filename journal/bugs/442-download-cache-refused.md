# 442. A model in Hugging Face's cache was refused

**How it showed.** That cache links a model and its weights to one `blobs` folder, and `deploy` refused such weights as being outside the model's folder.

**The cause.** Entry 293 took the folder of the link for the model's own.

**The fix.** If the model's real file is in a folder named `blobs`, its weights may be in that same folder. Links to any other place are refused as before.

**The test.** `test_a_download_cache_may_link_a_model_and_its_weights_to_its_blobs`, which builds that layout by hand, failed without the fix.
