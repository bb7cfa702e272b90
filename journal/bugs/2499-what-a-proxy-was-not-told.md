# What a proxy was not told

**Found by** an independent test of the clients at e63038ca.

**A model that it had just served was `unknown_model`,** at 8 of 16 proxies, while the only frontend that had it was paused. With tokens, a frontend names its models only on links that have carried one, and the proxy asked just one class of links. It now asks all. `test_a_model_is_not_called_unknown_if_only_background_work_has_heard_of_it` failed before. A proxy that has never heard from that frontend still says so.

**A stopping frontend did not say that it was not ready** while it had a call to finish. That word needs a place, and queued behind the wait for all places. It now goes first. `test_a_frontend_that_stops_says_so_though_it_has_a_call_to_finish` failed before.

**Cost.** If only a dead frontend's idle link remembers an undeployed model, that is `unavailable` until the frontend is unlisted.
