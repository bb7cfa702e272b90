# 996. An endless input was run again in every fresh copy

**How it showed.** An input made a model write to its weights and then loop for ever. It was stopped after one timeout, and then held its lane for five more.

**The cause.** The change was put to a fresh copy, where the input looped too. It was then [kept as excused](860-damage-passed-for-a-models-own-change.md), so every later fresh copy would have run it first.

**The fix.** A run that was stopped has no output to vouch for. If it leaves a change, the fresh copy takes the old one's place, and runs nothing.
The cost is a load for each such run. Damage that is first met in such a run is mended without being reported, and its query counts as lost.

**The test.** `test_an_endless_input_that_changes_the_model_is_not_run_again` in `tests/test_seals.py` failed without the fix.
