# 1055. A node that reconnected served a model without its settings

**How it showed.** An independent check of the operator's commands found it. While nodes were cut off from etcd, a model was configured and then deployed.
For up to 3 s after the cut healed, 11 of 318 reconstructions were below its `min_confidence`, and a server outside its placement loaded it.

**The cause.** Each section's watch reconnects after a wait of its own. A node read the others afresh when keys had gone, but not when one had come.

**The fix.** When a model comes or goes, or the models have been read afresh, the node reads the settings and `lasting` again before it acts. That costs two more watches to be opened each time.

**The test.** `a_model_comes_with_the_settings_that_were_given_before_it_though_their_watch_lags` in `crates/fleet/src/node/records/tests.rs` failed before.

**The attack.** On an independent check's secured fleet, none of 338 reconstructions broke the settings after a reconnection.
