# A batch for an absent model counted once

**Found by** a check of the metrics against what clients got.

**Cause.** Rows were counted once a request had been parsed, which needs its model.

**Fix.** If the model or version is not there, the first side of the declared shape counts, up to `--max-batch`.

**Test.** Both cases of `test_every_row_for_a_version_that_is_not_there_is_counted` failed before.

**Cost.** A search of that request's JSON. One that is shed unparsed still counts once.
