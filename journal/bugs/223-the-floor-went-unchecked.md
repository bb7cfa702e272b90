# 223. The floor went unchecked when every answer was rebuilt

**How it showed.** With a deadline a little short for the model, 8,034 answers were rebuilt and 39% had the model's
label, at a floor of 76%.

**The cause.** Agreement was checked only on groups in which every exact output came. There are none when the model is
too slow.

**The fix.** A reconstruction is kept until the query's own job ends, and compared with its output. Those checks also
have an average of their own, so that good groups cannot outnumber them. If eight are served with no check between them,
the last is run again just for that. If more than 64 are, and no check comes in about two seconds more, reconstructions
stop until a trial passes. Where the model is too slow for any group to complete, that trial uses groups of one. It
costs at most one inference for eight reconstructions. Simulated, with all of release 0.3's changes to the frontend's
core, inferences per query went from 1.258 to 1.260 on `slice`, and stayed as they were on `busy` and `rack-loss`. Their
misses went from 5, 5 and 4 to 3, 4 and 1, which is noise.

**The test.** The first four in `crates/core/tests/frontend/evidence.rs`, which each failed without their part of the
fix. In a review's reproduction none of the last 1,000 answers is rebuilt now, though there [the
limit](224-a-slow-model-had-no-limit.md) would stop them too. The tests lift that limit.

**The attack.** An independent attempt, in the core's harness, found that [good groups put off every check](552-good-groups-put-off-every-check.md) of reconstructions whose own jobs never ran.
