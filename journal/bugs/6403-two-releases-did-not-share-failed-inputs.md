# 6403. Frontends of two releases did not share failed inputs

**Found by** the author of [5310](../5310-failed-inputs-travel-on-the-links.md), whose fix caused it.

**How it showed.** During an upgrade from 0.6, an input that had failed at one frontend could be rebuilt at another.

**Cause.** We stopped writing and reading the store's lists of failed inputs, which are all that 0.6 has. Its servers pass nothing on either.

**Fix.** A frontend always takes in what the lists name, and passes it on as its own news. While it knows of a node whose record does not say that it gossips, it also lists its own latest 32, once a second at most.

**Tests.** The two on a frontend of 0.6 in `tests/test_failing_inputs.py`, and the one in `crates/fleet/src/node/failed_inputs.rs`.

**Cost.** During an upgrade, failing inputs write to etcd again. The lists' pacing holds that to about four writes a second in a large fleet, where 0.6 made one for each frontend. Afterwards there are none.

**Left.** Between the releases, no more is told than 0.6 told: 32 inputs a second from each frontend, and fewer if many frontends have lists.
