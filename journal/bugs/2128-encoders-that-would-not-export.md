# CLIP's encoder could not be exported

Found by an independent test of models and photos at 5ad347da. PyTorch had already named a value `embedding`, so that one is now renamed. A timm model that transformers saved is now loaded by transformers. Test: `test_a_saved_model_answers_as_its_pipeline_does`.

Renaming only the nodes' outputs failed, since constant folding makes that value a weight.

It costs nothing on a query's path, since only the export changed.
