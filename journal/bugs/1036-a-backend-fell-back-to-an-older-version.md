# 1036. A backend fell back to an older version

**How it showed.** An independent check of clients and backends found it. A real Triton had versions 1 and 2 loaded under a name with no version, and its operator removed the second.
In two runs, 13 and 4 answers then came from the old weights and were marked `exact`, until the next check.

**The cause.** A server sees a load by a fall in the model's count of inferences. The older version had served more, so the count rose. Each response named its version, but that was read only if the name had one.

**The fix.** An answer that names another version than the last one did is thrown away, and the probes come first, as after a load. That needs no statistics, so it holds for any backend that names its versions.

The cost is that backends behind one balancer must give the same weights the same version, or the server will keep proving them and may leave service.

**The test.** `test_an_answer_from_another_of_the_backends_versions_waits_for_the_probes` in `tests/test_backend_names.py` failed before, and the one after it guards the cost.

**The attack.** An independent check repeated the fallback on a real Triton, and got no wrong answer.
