# 1086. A 32nd of any timeout was kept back

**How it showed.** An independent check of the core found it. A query with 10 s was refused as `deadline` after 9.69 s, and its servers woke 0.11 s later. The documents spoke only of `--margin-ms`.

**The cause.** A patient client can spare more time against hiccups on the way back, and that share had no bound.

**The fix.** It is 100 ms at most, and PROMISES.md says so. Less would make more refusals late. The cost is that a longer hiccup at just that moment now makes a patient query's refusal late.

**The test.** `little_of_a_long_timeout_is_kept_back` in `crates/core/tests/frontend/tenants.rs` failed without the fix.

**The attack.** An independent check sent large patient batches to full servers, and got no late refusal.
