# 893. The key for recalls let a member guess a short admin token

**How it showed.** By reading. Every member can read the salt and the public key ([journal 680](680-a-recall-took-out-a-current-version.md)), and test guesses at the token against them, unseen and on any hardware. The token changes any version, which is far worse than a false recall.

**The cause.** The key was made from any token, however short.

**The fix.** A token of under 24 characters is left out of the key. The guide's has 48. The cost is that with a short one, any member can sign a recall, as before. A token that is long and yet easy to guess is still at risk, which the guide says.

**The test.** `the_key_gives_no_way_to_test_guesses_at_a_short_token` in `crates/fleet/src/recall_key.rs`. It failed without the fix.

**The attack.** The cost is real: with a short token, a frontend's certificate took the version out of five servers while etcd was frozen. That stays open, and `test_a_member_recalls_nothing_though_the_admin_token_is_short` in `tests/test_cut_off.py` is expected to fail. We tried no fix. To refuse such tokens would stop the commands of fleets that have one.

**The changed test.** A second reader found the longer tokens in `recall_key.rs` as strict as before. The wrong guess had to grow too, or it would only have repeated the case of no token.
