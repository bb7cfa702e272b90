# 602. Weights that change in a running backend

**How it showed.** A real MLServer was told to load other weights under the same name, while four clients asked. It gave hundreds of wrong exact answers [until the next check](233-wrong-until-the-next-probe.md). A real Triton gave wrong ones too.

**The cause.** A load closes no connection and fails no request, and answers were compared only after they had left, once in 1 to 3 s.

**The fix.** It has three parts.

- Triton counts a model's inferences from its last load. The server reads that count after every answer, and before it uses it. If the count has fallen, the answer is thrown away and the probes come first. That costs one more request for each query.
- If the model takes under 1 ms on the CPU, every answer is compared before it leaves, for as long as [there is time to spare](842-checks-took-a-shared-core.md).
- Other answers are compared every 0.1 s, within the same twentieth of a core as before.

| Wrong answers from MLServer, in three swaps | Before | After |
|---|--:|--:|
| The demo's model | 321, 520, 808 | 0, 0, 0 |
| A model of a few milliseconds | 140, 3, 105 | 19, 58, 27 |

One client's median time for the demo's model went from 2.0, 2.1 and 2.6 ms to 2.2, 2.1 and 2.5 on Triton, and from 1.8, 2.8 and 3.9 to 2.8, 3.8 and 4.5 on MLServer. The machine grew busier as we measured.

**What is left.** A slower model, or a busier server, is still wrong until a comparison if the backend has no such count, or if its memory is damaged. MLServer says nothing of its loads.
To compare every answer, or to follow each with a probe, is a second inference: 100% more work, and 64 ms for a 32 ms model. We tried the two cheaper ways on a real MLServer. A probe in the query's own tensor does show which weights the query got,
but a request of a convolutional model then took 36.7 ms of CPU where it took 19.8. And a load changed nothing in its metadata, its repository's index or its responses' own fields. To refuse such backends would end MLServer's use, and still not cover Triton's memory.

**The test.** `test_weights_that_change_inside_a_running_backend_give_no_wrong_answer` was expected to fail, and now passes. `test_weights_that_are_replaced_in_a_running_triton_give_no_wrong_answer` in `tests/test_backends.py` got a wrong answer without the fix.
`test_a_slow_model_that_changes_inside_a_running_backend_gives_no_wrong_answer` in `tests/test_uncompared.py` shows what is left, and is expected to fail.

**The attack.** An independent attempt on real Tritons broke it with [a balancer](642-tritons-behind-a-balancer.md) and with [a gateway](643-a-gateway-hid-the-statistics.md), and on a stand-in with [a large batch](644-a-batch-queued-to-be-compared.md). Three servers that shared one Triton answered every query.
With a server and its Triton on one full core, a model of under 1 ms fell from 443 queries a second to 261, and to 314 in another run. That is more than a fleet's spare quarter, and [has been mended](842-checks-took-a-shared-core.md). A model of several milliseconds did not fall (125 and 133).
