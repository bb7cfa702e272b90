# 278. A model looped as it loaded

**How it showed.** Each attempt to roll out a model that loops on the warm-up's input took a core of every server for ever.

**The cause.** Only queries had a watchdog.

**The fix.** Where the graph may loop, the warm-up and the probes have five times `--inference-timeout-ms`, and one more try at normal priority. The load then fails, and names that flag, which a very slow looping model now needs. A single operator that runs for long still cannot be stopped.

**The test.** `test_a_model_that_loops_as_it_loads_is_stopped` in `tests/test_self_checks.py` failed without the fix. In a review's reproduction the server was idle afterwards, and drained.

**The attack.** An independent attempt deployed a model with one endless operator. It keeps a core until the server ends, though the server still stops when asked. ONNX Runtime looks for an interruption only between operators, so only a trial in another process could stop it.
`test_one_endless_operator_in_a_load_is_stopped` shows it, and is expected to fail.
