# 303. A body that was left unread was run as a request

**How it showed.** After sixteen or more pipelined requests, the body of one that was answered unread was taken for the next request.

**The cause.** We polled hyper twice and trusted it to have closed such a connection. It yields after sixteen requests.

**The fix.** Hyper gets one request at a time, and we close the connection ourselves unless its body was read to the end. So a 401 now
always closes its connection, if the request had a body.

**The test.** `test_a_body_in_a_pipeline_is_never_taken_for_a_request` failed without the fix, at both doors. The review's reproduction ran
no body in 40 pipelines at either.

**The attack.** Fourteen ways to leave a body unread or to give two lengths were each sent behind 17 pipelined requests, to a real frontend and proxy. No body was run as a request.
