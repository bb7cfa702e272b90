# The audit timed pipelines by its own stalls

**Found by** the medium audit at e63038ca, with the seed 2112967343, on seven cores of an overloaded machine.

**How it showed.** 42 responses were over a second late, and one gzip bomb got `overloaded` where it deserved `too_large`.

**The late responses.** All 42 were early members of pipelines. The kernel keeps one timestamp for bytes that wait together, so the audit fell back on its client's clock. That client was starved, and took up to 1.5 s just to send. The last response of each of those pipelines had a timestamp, and came at most 2 ms after its deadline. The earlier ones came before it.

So the test was wrong. A pipelined request is now timed by the kernel, until the read that brought its response, with any wait for the door's handshake added. The last of a pipeline is now held to that too. `a_late_response_in_a_pipeline` plants a breach.

**The bomb.** A compressed body with no `timeout` in sight was refused if its job had not begun in three quarters of the deadline, even if it waited only for a core. The record does not show whether another job was ahead of it, so this cause is inferred. It is now refused only if it waits behind others, as at a proxy. `test_a_lone_compressed_body_is_not_refused_unread_while_its_thread_waits` failed without that.

**Cost.** On a starved machine such a body's refusal can be late.

**What is left.** None of this run's 407,152 closely timed requests was a breach. The full run with this seed had 41, at three times the load. We did not have its record, so those are not traced.
