# 7312. A model with two embeddings could not be listed beside a classifier

**Found by** an independent test of the clients.

**How it showed.** `/classify?models=a,b` asked for `output=NAME`, and then refused that parameter.

**Cause.** Only `/embed` took it, though a list at `/classify` gives embeddings too.

**Fix.** `/classify` takes it beside `models`, for those that have several embeddings.

**Test.** `test_a_model_with_two_embeddings_can_be_listed_beside_others`.

**Left.** All such models of a list share one name, and `tag` has no flag for it.
