# Compose brought back an undeployed model

An independent test of the operator's tools undeployed a model and ran `docker compose up`. Version 1 then answered every query, since Compose runs the `admin` service at each `up`, and a deploy revives a model.

That service now passes `--if-new`, which leaves alone a model that the store has had. Test: `test_the_deploy_that_compose_repeats_brings_back_no_model`.

The same test found that, since known answers are kept, `deploy --no-known-answers` failed after the bundle store was moved. It opened the old place though the new one had the answers. It now opens that only if it must. Test: `test_a_bundle_store_that_was_moved_can_be_named_without_new_known_answers`.

**Cost.** None for queries. A new bundle at the same path is no longer deployed by `docker compose up`.
