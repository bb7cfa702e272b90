# Outages raised no alert

An independent test at 5ad347da ran the Prometheus set-up that we ship.

- With every frontend dead, no alert was even pending. `watch` dropped a node from its targets as the lease ended, so `up` ceased to exist. It now keeps one that said no goodbye for an hour, and `TailcutNoFrontend` fires when no frontend is scraped, however targets are found. A killed node that is replaced under another name now raises `TailcutNodeDown` for that hour.
- A wrong server that a reload did not mend exited before its count was scraped. If a scraper has come within 65 s, it now waits for the next scrape, with that model out of service. Its restart is later by up to one interval. A note on disk for its successor would not have worked in Compose, where the cache ends with the container.

Tests: `tests/test_outage_signals.py`, and `deploy/monitoring/alerts_test.yml`.

An independent test of this fix found that a lost node's successor at the same address was scraped twice. The lost one now goes with its lease if its address is taken.

**Cost.** The hour of alerts and the later restart above. No query's path is touched.
