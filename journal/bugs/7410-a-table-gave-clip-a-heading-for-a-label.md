# 7410. A table gave CLIP a heading for a label

**Found by** an independent test of the clients at ed0c19fc, and a trial as a new user at db498c4a.

**How it showed.** With `--labels-column`, a model that takes any labels gained `english` or `Total`, or lost its first label. For any model, `0 people`, `1 person`, `2 people` lost their numbers without a word.

**Cause.** With no count of classes to check against, we guessed from the other columns whether the first row was a heading, and did not look at the last row. A number and a space passed for numbering unless all names were then alike.

**Fix.** With no count, a column's number is taken only if its heading is a word for names. A last row such as `Total` is refused. Numbers before a space are not taken off if that makes more than one name in twelve a namesake. The hint for a JSON or YAML file named a flag that is only for tables, and now names `id2label`.

**Test.** The two tests in `bare/labels/mod.rs`.

**Cost.** For CLIP, a table with no heading needs one.
