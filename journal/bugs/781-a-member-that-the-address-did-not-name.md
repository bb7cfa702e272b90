# 781. `deploy` confirmed on an etcd with a member that loses writes

**How it showed.** A cluster had two members of 3.4.23 and one of 3.5.1. `deploy` was refused if `--store` named all three, and confirmed if it named a sound one. Behind a balancer, the write could have gone to any.

**The cause.** Only the members that the address named were asked for their release ([journal 208](208-an-etcd-that-loses-writes.md)).

**The fix.** So are those that etcd lists. It costs one more call, and up to 3 s if one's advertised address is silent. A member that is down or out of the command's reach is still passed over.

**The test.** `test_nor_if_the_member_that_loses_writes_is_not_one_that_the_address_names` in `tests/test_stores.py`. It failed before.

**The attack.** We froze one of three real members, and then killed it, and gave the address of one member or of all. All twelve writes were confirmed. They took 3 or 6 s while it was frozen, and no longer than usual once it was dead.
