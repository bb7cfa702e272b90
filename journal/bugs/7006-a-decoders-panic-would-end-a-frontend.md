# 7006. A decoder's panic would end a frontend

**Found by** reading the code at db498c4a. No file is known that does it.

**Cause.** For a server that takes no files, the frontend decodes them on a thread whose panic ends the process. It did so even for a job that was too late to start.

**Fix.** A panic makes the job undecodable, so that the edge has the last word. A job that is too late is not decoded.

**Test.** The two in `dispatch/preparing.rs`, with a decoder that stands in for the real one.

**Cost.** None.

**Left.** This work has no queue for each tenant. It is bounded by the jobs in flight, which the backlog shares out.
