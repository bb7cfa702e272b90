# CLIP's encoder could not be exported

Found by an independent test of models and photos at 5ad347da. PyTorch had already named a value `embedding`, so that one is now renamed. A timm model that transformers saved is now loaded by transformers. Test: `test_a_saved_model_answers_as_its_pipeline_does`.

**Still open:** CLIP fails with the same error, so the name is held by something other than a node, probably a folded weight.
