# A processor's switch that is null

Found by an independent test of models at 952d516f. With `"do_normalize": null`, transformers does not normalise and we did, so an exact score was 0.39 from the pipeline's. We took every null field for an absent one, and gave it its default. transformers keeps a null switch, which Python takes for false, and now so do we.

It costs nothing, since only `deploy` and `train` read the file. Test: the two cases with `None` in `test_train_and_deploy_find_the_same_recipe`.
