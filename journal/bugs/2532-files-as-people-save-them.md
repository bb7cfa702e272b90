# Files as people save them

We rewrote 11 files in 294 ways, as editors, spreadsheets and hands do. They were labels in six forms, a settings file, tokens, timm's and transformers' configurations, and a workload. Most gave the clean file's result, or a refusal that names its cause. These did not.

| File | What happened | Now |
|---|---|---|
| Labels in YAML | A comment became part of a name, and `---` was refused. It was read as numbered lines. | A `.yaml` or `.yml` file goes to a YAML parser, so a data set's whole file works too. |
| Numbered labels with one missing | The refusal blamed the heading. | It gives both counts. |
| Tokens with carriage returns alone | A first comment swallowed every token, and all tenants got 401. | Those end a line. |
| A configuration with `224.0` or `"224"` | tailcut "cannot follow" it. | It also says what was expected. |

A configuration named `config.JSON` is still ignored, as the libraries ignore it.

An independent test of models and clients at e63038ca had left three leads, and all were true.

- **A processor with `default_to_square` and no `size` got the wrong recipe.** That switch is only for a size that is one number, and we had written the classes' defaults as numbers. They now match those of transformers' ten classes.
- **A JPEG whose components share a name was called damaged.** Pillow reads it. With one scan, the decoder now gets a copy in which they are numbered.
- **The Python client failed on NumPy's numbers,** as in `min_confidence=np.float32(0.5)`.

The cost is three more crates, for YAML. Tests: `test_a_data_sets_yaml_names_the_classes`, `test_a_file_that_leaves_a_doubt_is_refused`, `a_carriage_return_ends_a_comment`, `test_train_and_deploy_find_the_same_recipe`, `test_its_components_may_share_a_name`, `test_a_parameter_may_be_one_of_numpys_numbers`.
