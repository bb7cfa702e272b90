# Recipes were misread or guessed

Found by an independent test of models and photos at 5ad347da. `processor_config.json` was never read, MobileViT was normalised, `use_square_size` was overlooked, and `--mean` alone implied a `--std` of 1, which changed 22 of 30 labels.

The nested file now wins, as in transformers. Only MobileViT flips channels, and it never normalises. Any unknown field that is set is refused, and so is half a scale. `use_square_size` is refused and not followed, since the library then ignores the file's own size. The cost is that `--std` alone needs `--mean 0`. The tests are new cases in `tests/test_recipes.py`.
