# 680. A recall took out a version that was current

**How it showed.** `undeploy` ran on a copy of the store, as it might in another fleet whose dead server had the same address. A server that was in touch with its own store let go of its current version, and had to load it again.

**The cause.** It let go first, and read the store afterwards.

**The fix.** It asks the store first, and ignores the recall of a version that is live there. A server that is cut off lets go up to 2 s later than it did.

While its store was down, any member could still make it drop a version, and without TLS anyone. So a recall is now signed. Each command writes a public key to `lasting/recalls`, and the private one is made from a salt there and the admin token. A secret in the store alone would not do, since every member reads the store. With no admin token, the salt is the secret. The signature covers the number of the store's latest order, so a recall that was overheard is void once an order brings the version back. That number keeps up with the clock, or a server would take all that a restored store says for old.

The costs: one more key in each order's write, so that any two orders conflict and one reads again, 100,000 rounds of PBKDF2 for each write with a token, and 72 more bytes in the wire's unreleased recall. A member can try guesses at the admin token offline, so it must be random, as the guide makes it. A server that was cut off before the first order with a new token heeds no recall, and the command fails and names it. Until a command of this release has written to a store, its servers heed any recall.

**The test.** Three in `tests/test_cut_off.py` failed before: `test_a_recall_does_not_take_out_a_version_that_the_servers_own_store_calls_for`, `test_a_recall_from_elsewhere_takes_nothing_out_while_the_store_is_down` and `test_only_the_admin_token_recalls_a_version_in_a_secured_fleet`. The second now leaves the key out of its copy of the folder. A server cannot tell a whole copy from its own store, whose recall it must heed. The third copies all that a member can read, the key too. `recall_key.rs` has the test of an old recall.

**The attack.** Before the signature, a real server and frontend reached a real etcd through a relay that then passed nothing. `undeploy` succeeded after 9.3 s, and they had stopped answering just before. Once the model was deployed again and the relay woke, they answered.

The signature gave members a way to test guesses at a short token ([893](893-the-recall-key-gave-away-a-short-token.md)). A cut-off server of a folder heeded no recall once the key had changed, and `--forget-absent` then hid that ([891](891-a-server-that-answered-was-forgotten.md)). We did not replace the token on a real etcd. The test that now leaves the key out of its copy is sound: with the key, no server could pass both it and the tests of a true recall.
