# 2648. A first deploy dropped lost settings

**Found by** an independent test of the operator's tools at 11ee8e25.

**How it showed.** etcd lost a `configure --before-deploy`. `status` said nothing, and the model's first `deploy` served it with no `min_confidence`, and on every server.

**Cause.** A new record settles any loss, and `status` asked only about models that have a record.

**Fix.** While a lost order has settings for a model to come, and the store has others, `deploy` and `status --check` fail and name them. Any `configure --before-deploy` of a model with no record takes their place.

**Test.** `test_a_first_deploy_does_not_drop_settings_that_were_lost`, which failed before.

**Cost.** None on a query's path.
