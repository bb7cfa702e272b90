# 2467. Another fleet's server stopped a frontend

**Found by** an independent test of the operator's tools at e63038ca.

**How it showed.** A server of a second fleet came to the address of a dead one. A frontend that was cut off from etcd then refused every query, though five of its own servers were sound.

**Cause.** Since [2063](2063-a-frontend-served-what-it-knew-was-withdrawn.md), what one server says binds all links, and servers did not say which store they spoke of.

**Fix.** They name every store that they have read, and one that has none in common with the frontend binds only its own link. At first they named only the last, and an independent test showed a frontend ignoring an `undeploy` from its own servers after a wipe. Servers of release 0.4 do not say, and are heeded.

**Test.** `another_fleets_server_binds_no_other_link`.

**Cost.** About 70 bytes in each announcement.
