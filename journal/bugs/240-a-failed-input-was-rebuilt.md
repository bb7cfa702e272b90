# 240. An input that had failed was rebuilt

**How it showed.** An input that had just been refused as `model_failed` was rebuilt on busy servers, at a confidence of
1.00.

**The cause.** Only the query knew of its failure, and not the next query of the same input.

**The fix.** A frontend remembers the inputs that the model has failed on, even when the report comes after the query
has ended, and rebuilds none of them until it has had an exact answer. It refuses nothing by this. It keeps between
32,768 and 65,536, in about 2 MB at most. Each frontend learns for itself.

**The test.** `an_input_that_the_model_has_failed_on_is_not_rebuilt_until_it_has_been_answered` in
`crates/core/tests/frontend/evidence.rs` failed before. In a review's reproduction none of 293 was rebuilt.

**The attack.** An independent attempt played 400 random runs of `crates/core/tests/frontend/chaos.rs`, with several tenants, lost, frozen and faulty servers, and an input that always fails. It was never rebuilt after the first report. No real processes were used.
