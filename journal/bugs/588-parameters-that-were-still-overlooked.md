# 588. Parameters that were still overlooked

**How it showed.** In attacks on 243 and 319, `exact_only` under `Parameters` or `params` was ignored. And a proxy whose frontend was frozen refused seconds late if `timeout` came after nine strings of that word, after 64 escapes, or beside a longer one in another object.

**The cause.** Unknown members are skipped. The proxy searched for the word and gave up after a few finds.

**The fix.** Four likely names are refused if they hold a parameter of ours. JSON that has the word twice, or has escapes, is parsed for its `timeout` if it is under 256 KiB. Larger JSON is mended in [661](661-the-word-timeout-elsewhere.md), and a member of a tensor itself in [660](660-a-parameter-on-a-tensor.md).

**The test.** New cases in `test_a_parameter_in_the_wrong_place_is_refused` and `test_a_proxy_finds_a_timeout_however_it_is_spelt`, seen to fail.

**The attack.** A gateway's own `timeout` had every request refused at a proxy ([661](661-the-word-timeout-elsewhere.md)). The tests with Triton's own clients still pass.
