# 522. Hopeless requests rolled back a sound canary

**How it showed.** Requests with a `timeout` that no version could meet condemned it, whether aimed at it or sent while it had all the traffic ([journal 331](331-a-client-can-aim-at-the-canary.md)). So did clients that hung up. And an answer that the last look refused counted as answered ([journal 492](492-a-refused-answer-was-counted-as-answered.md)).

**The cause.** The two versions' misses were compared as if they had been given the same requests.

**The fix.** A request that never became a query counts for neither, if both take the same requests or its time had run out. Any other miss of the canary is asked of the old version, with as much time, and counts only if that answers six times running. If it answers only at times, the margin for chance widens instead. A ballot is now cast after the last look.

Our first try fell to two floods on real processes. One had its input quarantined, so a suspect input is now retried as a blank one. The other left the old version no room either. A slow canary can do that too, so such a miss counts if it had twice the old version's best time, and otherwise not. And the audit found retried rows in clients' groups, so they are now exact only.

The costs: up to six inferences for a miss, shared among misses that are alike, and 32 once to time the old version. An input that hangs both versions can reach the servers of each. A canary that fills the servers was excused where the old version needs over half of the time allowed, until [journal 683](683-a-canary-whose-misses-were-all-excused.md). Where the versions take different inputs, the old one is asked blank rows of its own, and the miss counts if it fails on those. An input that is slow on the canary alone still counts, as it should.

**The test.** `tests/test_canaries.py`. Eight of its cases failed before. Four more show that a canary which is too slow still goes, at a share of 1 too.

**The attack.** On real processes, a sound canary was promoted though 1.6% of 5,000 requests ran out of time. A bad one was promoted too, which is journal 683. The four tests of a slow canary never reached a retrial, since a bare model's input differs from a bundle's, so they now also run with inputs that are alike. Hopeless timeouts still counted where the inputs differ, which the blank rows have since mended: `test_hopeless_requests_do_not_condemn_a_canary_with_another_input` failed before them. The blank rows were only read, and we found no miss that they excuse and a client's own rows would not. Retrials of harmful inputs, and among tenants, were only read.
