# A frontend that was never heard

**Found by** the check of [2499](2499-what-a-proxy-was-not-told.md).

**How it showed.** A proxy that started while the only frontend with a model was paused called that model `unknown_model`, which tells a client never to retry.

**Cause.** The proxy doubted such a refusal only if some frontend had once named the model. No word was taken for no model.

**Fix.** If a listed frontend has never named its models, and neither speaks nor fails its connection, the proxy waits for it for an eighth of the time left, up to 250 ms. If it stays silent, the refusal is `unavailable` and names it. The wait keeps a hiccup at a new proxy from changing the reason. A model that is known to be undeployed stays unknown.

We did not send the request to the silent frontend, since a patient one with a misspelt name would then wait for a minute.

**Tests.** `test_a_model_is_not_called_unknown_while_a_frontend_has_been_frozen_from_the_start` failed before. `test_a_name_is_unknown_though_nothing_listens_at_a_listed_address` holds the limit. One older test waited for the false 404 as it set its scene, and now waits for 503.

**Cost.** While a listed address has dropped all packets since the proxy began, a misspelt name is `unavailable`, up to 250 ms later than before.

**What is left.** A proxy asks at most four frontends. With tokens, a healthy fifth that has had none of its requests may have the model unseen. So may one whose connections fail as "network unreachable", which an independent test showed, since any failure counts as a frontend that has gone.
