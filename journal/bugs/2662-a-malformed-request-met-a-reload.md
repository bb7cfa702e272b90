# A malformed request met a reload

**Found by** the audit, in which a malformed request can get `unavailable` after a restore or a wipe of the store.

**How it showed.** We played only those scenes, with three frontends on four busy cores. Each frontend refused one good request as "has not loaded", at about 30 requests a second, so the gap is some tens of milliseconds. The audit's malformed requests meet one of its gaps by chance.

**Cause.** When the store jumps, a frontend must drop its version at once, and then fetches the right one. Until it has that manifest it cannot check a request.

**Fix.** A request for a model that has just gone in this way waits for the load: for half of its time at most, and not beyond 3 s from the loss. It is then checked, and answered if the servers are ready. A proxy's request does not wait, as another frontend may serve it now.

A load also waited up to 2 s for its turn if the model had gone just before, by `undeploy` or by word from a server. That gap was 1.8 s after the audit's wipe. A frontend now loads at once the default version of any model that it has served.

| Not chosen | Why |
|---|---|
| Check it against the lost version | The next may take other tensors, so `bad_input` could be false. |
| Keep the lost version until the load ends | It may have been withdrawn for being wrong. |

**Tests.** `test_a_malformed_request_is_told_so_during_a_short_reload` and `test_a_model_that_comes_back_does_not_wait_its_turn_to_be_loaded` failed before.

**Cost.** Each direct request looks at an empty table. Where the load is slow or fails, refusals in its first 3 s come later, though in time.

**What is left.** These are still told `unavailable`, which is true: a request whose wait the load outlasts, one for several models, and a compressed HTTP body that shows no `timeout`. So is one for a model that is being deployed, until `deploy` returns.
