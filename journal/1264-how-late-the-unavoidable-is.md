# 1264. How late a response is where nothing can keep it in time

Four cases of lateness cannot be mended, so each needed a measured bound. `benchmarks/late_responses.py` made these, with the demo's model over HTTP and the kernel's times.
It ran once, on five cores of a 32-core Xeon with a load of 45 to 80, in a build without link-time optimisation.

| Case | Result |
|---|---|
| A pause between the last look at the clock and the write ([315](bugs/315-short-pauses.md)) | In 1,000 pauses of 30 ms, 19 of 57,217 answers missed a `timeout` of 20 ms, by 11.6 to 17.3 ms. |
| A frontend wakes to 300 requests ([561](bugs/561-refusals-at-sight.md)) | The last was refused after 20, 17, 12, 13 and 16 ms. |
| To 3,000 | 117, 125, 117, 119 and 104 ms. |
| To 10,000, pipelined on 500 connections | 543, 478, 504, 496 and 467 ms. |
| A `timeout` of 1 ms at the end of 15 MiB of compressed JSON ([807](bugs/807-a-job-that-was-overtaken.md)) | 175, 242, 170, 319 and 257 ms. |
| A `timeout` of 60 ms, pipelined behind one of 500 ms ([564](bugs/564-a-pipeline-keeps-its-order.md)) | 485 or 486 ms each time. |

So about one pause in fifty made an answer late, and by less than the pause. A backlog clears at 35 to 67 µs a request. The unread `timeout` cost 11 to 21 ms for each MiB, on a thread of low priority.
A proxy hides its frontends' pauses, but has the same gap before its own write.
