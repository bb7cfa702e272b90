# 665. A flood of strangers still delays newcomers and probes

**How it showed.** Probes that came among 900 strangers' bursts mostly waited for 1.4 to 1.9 s (585).

**The cause.** A connection must be read before it can be told from a stranger's, and strangers have a third of the thread. The newest go first, so that the trouble ends with the flood.

**The fix.** **In part.** Addresses now take turns (`rota.rs`), both for the strangers' share of the thread and for the thread that shakes hands. An IPv6 network counts as one address.
Ten probes among 900 strangers from another address waited for 1% to 3% of the flood's time, where they had often waited for all of it. Behind 3,800 TLS greetings a probe waited for about 0.1 s, where it had waited for 1.0 to 1.1 s.
The cost is that those greetings took 1.0 to 1.3 s in all, where they had taken 1.1 s. These are three runs on a busy machine.

A newcomer still waits if it has the flood's address, as clients behind one load balancer have, or if the flood has very many. A kubelet's probes come from its node's own.
We did not build the other ideas. `TCP_DEFER_ACCEPT` keeps out only those who send nothing, and they cost no time. A look at the first bytes shows only a greeting, since a secured port speaks TLS.
An order by the bytes that wait would put every honest upload behind the flood.

**The test.** `test_a_probe_from_another_address_does_not_wait_for_a_flood` in `tests/test_strangers.py` failed without the fix, and `rota.rs` tests the order of handshakes. That test failed with the first form, in which each newcomer woke the next in line too soon.
`test_probes_do_not_wait_for_a_flood_of_strangers` has one address for all, and is expected to fail.

**The attack.** A few endless senders [starved their own address](875-endless-senders-held-up-handshakes.md). Behind 3,800 greetings from as many addresses a probe waited for all of them, 1.5 s. No wake-up was lost there, nor with 3,000 honest clients at once from one address or from many. Where those were so slow that over 1,024 were strangers for two seconds, some were dropped, as they were before.
