# 1221. Reading only the code that runs

**The problem.** A reading of ONNX Runtime's code took all 34 MB, so a model of under about 15 ms went without one, and gave wrong answers until the next check ([841](bugs/841-the-runtimes-code-was-outside-the-seal.md)).

**The rule.** No output leaves until the code has been read since its inference ended. That now includes parity outputs, and a reference's output that replaces a backend's.

**Making a reading short.** Whatever an inference has used is mapped in, so each page has a checksum, and `/proc/self/pagemap` says which to read. Times are medians of 41 readings, each after an inference, on a machine with twice as much work as cores.

| What is read | The demo's pages | After the demo's model | After ResNet-18 in int8 | After EfficientNet-Lite2 |
|---|--:|--:|--:|--:|
| Everything | 8,496 | 1.9 ms | 8.6 ms | 5.0 ms |
| What is mapped in, once the load's pages are unmapped | 1,716 | 0.34 ms | 0.91 ms | 0.99 ms |
| **The same, without the pages that were only mapped in around others** | 347 | 0.09 ms | 0.26 ms | 0.36 ms |

We expected to stop at the second row. But Linux maps in sixteen pages for each that is touched, and the demo's inference takes only 0.04 to 0.12 ms. So a load unmaps one page of each sixteen at a time, and sees whether another run brings it back. That takes eighteen runs of each model, and is skipped for one of over 50 ms.
A wrong guess there costs only time: a page that is used after all is mapped in, and so read.

A model on the serving loop shares its readings. One is taken when an output is about to leave that none has covered, and it covers all that have been made.

We rejected three other ways without building them. `userfaultfd` can switch off the mapping of neighbours, but containers usually forbid it. Trapping first uses with `mprotect` needs a signal handler under the runtime's code. Skipping `pagemap` while our count of page faults stands still misses a page that another process maps in, as a debugger does.

**What it costs.** A server's CPU for each query, from `tailcut bench --policy plain` with the whole fleet on two cores of that machine, in three alternating runs:

| | Before | After |
|---|--:|--:|
| The demo's model, 200 a second for each server | 237, 245, 220 µs | 431, 380, 363 µs |
| The same with 32 ms injected, as in Kestrel's workloads | 254, 228, 270 µs | 321, 321, 287 µs |
| The demo's model, 2,500 a second for each | 101, 94, 122 µs | 128, 176, 176 µs |
| ResNet-18 in int8 | 16.3, 16.0, 16.0 ms | 16.2, 17.3, 17.3 ms |

So a toy model pays half as much again. The ResNet's runs differ by more than its reading, which is 1.7% of its inference.

**What is left.** A page that is unmapped between an inference and its reading is not read. Our own unmapping follows a reading at once, and spares the pages that are known to be used. If the damage stays, it is found at the page's next use.

**The tests.** `test_no_answer_of_a_quick_model_leaves_with_a_fault_in_the_code` now passes. Its model has a branch, and so runs on a worker. `test_nor_does_one_leave_a_busy_server` covers the serving loop too, under load.
