# 2460. A reused name was refused for good

**Found by** the last scene of `make audit`, at ebeb69d9.

**How it showed.** etcd was wiped, and other weights were deployed under the serving version's name. Every running node then refused that model, and the scene never recovered.

**Cause.** The scene has a race. If a node registers first, `deploy` refuses, and the audit undeploys the model, which nodes follow. If `deploy` comes first, nodes keep their own record, as they do after any wipe. Since [2074](2074-one-name-meant-two-bundles.md) they also refuse a version whose name means another bundle, so the record that they kept had nothing to serve.

**Fix.** The store alone says what a name means. If it gives the serving version's name to another bundle, a node takes the store's versions. It still keeps its settings and the model of `/classify` until an order changes them, so a confirmed `min_confidence` is not lost. The old weights stop before the new ones load.

**Test.** `test_a_name_means_on_every_node_what_a_refilled_store_says` replaces the test that asked for the refusal, and both of its cases failed before. We also ran the scene with the nodes held back until `deploy` had won the race. It failed before, and passes now.

**Cost.** None on a query's path. Such a deploy now takes all of the model's traffic with no rollout, where it used to end it. The model is refused while the new weights load. If etcd has only lost orders, the name is still refused, since the store's serving version may be one that was withdrawn.
