# int8 halved the scores of two softmaxes

Found by an independent test of models and photos at 5ad347da. A softmax behind a reshape counted as one distribution, and the int8 model ended in one softmax over the whole row.

Rows that add up to 1.5 or more now disprove that form, which leaves room for 8-bit rounding. `--serve int8` also runs its rewritten graph before rounding, and stops unless that gives the model's scores. Tests: `test_int8_does_not_rescale_the_scores`, and the cases with `TWO_SOFTMAXES`.

It costs nothing on a query's path. Such a model now needs `--form`.
