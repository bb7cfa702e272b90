# 564. A pipelined request's refusal still waits behind a patient one

**How it showed.** A request with 100 ms, pipelined behind one with a minute, is refused only once that one has had its response ([312](312-pipelined-requests.md)).

**The cause.** HTTP/1 responses have no names, so they must keep their order. The later refusal can be in time only if the earlier request is ended by then.

**The fix.** **None.** We thought through holding a request to the deadlines of those behind it, and did not build it.
- It refuses a request that would have been answered in time, and saves no answer. Behind a gateway that pipelines, one caller's short `timeout` would end another's request.
- `test_a_pipelined_request_counts_from_when_it_came` demands the patient request's answer in the very case in which the open test demands the refusal. No server can pass both.
- It could not be complete. The hasty request may lie behind megabytes of others, which would all have to be read and held first.

A second look found no other way: the two tests still contradict each other, and PROMISES.md states the exception. Give pipelined requests one `timeout`, or use separate connections or gRPC.

**The test.** `test_a_pipelined_request_is_refused_in_time_behind_a_patient_one` is expected to fail.
