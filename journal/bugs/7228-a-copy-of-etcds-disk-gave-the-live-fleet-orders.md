# 7228. A copy of etcd's disk gave the live fleet orders

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** etcd's data folder was copied and started elsewhere. An `undeploy` there went into the live ledger, and the live fleet then carried it out.

**Cause.** A ledger belongs to a cluster's id, which a copied disk keeps.

**Fix.** Each command also notes the client URLs that the members advertise. An etcd is taken for a copy if those and the addresses in `--store` all differ from the last ones. Either alone changes in ordinary use, through a forwarded port or a pod's new address.

**Test.** `test_an_order_on_a_copy_of_etcds_disk_does_not_reach_the_live_fleet`.

**Cost.** Two small reads for each order. An etcd that moves whole needs one `sync --from`.

**Left.** A copy that advertises one of the live etcd's URLs, such as `localhost:2379`, is not told from it. Nor is any, if the last command was of 0.6.
