# 1890. The whole audit, with worker processes

`make audit` ran once on `c0bcfcdc`, on 24 of 32 cores with 0.5% stolen. A fleet of 10,000 members and some tests had the other eight.
The 16 drills passed. The audit, with seed 114297290, made 16.7 million queries in 1.75 million requests, and computed 558,921 reconstructions again.

**It failed: two refusals were late (P17).** It found no wrong answer. Both requests had a `timeout` of 5 ms, and reached a process that had only just started.

| Where | Late by | Pauses explain | What the record shows |
|---|--:|--:|---|
| A frontend, 1.5 s old | 24 ms | 9 ms | It was shedding other requests for want of CPU, with two batches of 128 rows beside this one. |
| A proxy, 0.2 s old | 41 ms | 10 ms | It wrote nothing for 47 ms, and never waited for a core. A server had been killed, and its disk emptied, 40 ms before. |

We guessed that the proxy's table of descriptors had grown, which pauses a process for about that long. But it grows the table before it listens.
A page fault that waited behind the dying server's workers would fit too, as they map the same executable. We have no evidence for that, and so mended nothing and did not run the audit again.
