# 233. Wrong until the next probe

**How it showed.** Even a flipped bit that every probe shows gave wrong exact answers for up to a period: 169 to 331 for three flips.

**The cause.** The model was checked after its answers had left.

**The fix.** Each inference is followed by a CRC-32 of that copy's weights, and its output leaves only if they are whole. ONNX Runtime does not say where it keeps them, so it is given an allocator of ours.
Reading an ONNX file, it took only 4 kB of the demo's 245 kB from that. So it first writes the optimised model in its own format, to a file in memory, and reads that back. Then it takes them all.

Three runs each, in turn, of one client and a one-lane server on a shared machine. The times are the server's own means.

| | An inference before | After | Memory before | After | Start before | After |
|---|--:|--:|--:|--:|--:|--:|
| The demo's model, 245 kB | 48, 59, 53 us | 64, 68, 53 us | 54 MB | 62 MB | 0.06 s | 0.08 s |
| EfficientNet-Lite0, 19 MB | 7.3, 7.4, 7.2 ms | 7.6, 8.1, 8.2 ms | 181 MB | 234 MB | 0.39 s | 0.71 s |
| One large matrix, 36 MB | 2.4, 1.9, 1.6 ms | 3.6, 4.3, 3.5 ms | 122 MB | 131 MB | 0.55 s | 1.47 s |

That is about 15% more for the demo and 9% for the photo model. The last is the worst case: it uses each weight once, so to read them again nearly doubles its time.
Five forms of Lite0, in floats, halves and three kinds of int8, gave the same output as before, bit for bit, on one input.

**What is left.** The checksum does not see an operator's settings, the code, a value in the middle of an inference, or the memory of a backend or an accelerator. Only a second run of every query could, which would
double the work. Later work closed much of that, for [operators](600-operators-are-sealed-too.md) and for [backends](602-weights-that-change-in-a-running-backend.md).

**The test.** `test_no_answer_leaves_with_a_flipped_bit_though_no_probe_shows_it` in `tests/test_self_checks.py` failed without the fix. The audit's drill now allows no wrong answer, where it allowed 5 s of them. A review's three flips under load gave no wrong answer of 36,215.
`test_no_answer_leaves_with_a_fault_outside_the_weights` and `test_weights_that_change_inside_a_running_backend_give_no_wrong_answer` showed what was left.

**The attack.** An independent attempt served 18 kinds of model: halves, four in int8, branches, loops, functions, recurrent layers, sparse weights and 28 MB of matrix. All matched Python's onnxruntime, and all were sealed. No photo model was tried.
Flips in packed matrices, subgraphs, functions and recurrent layers gave no wrong answer. It found that [a failed allocation killed the server](420-an-allocation-that-failed-killed-the-server.md), and that [some weights are not sealed](424-weights-that-are-no-tensors.md).
The test of the seal failed with the allocator taken out. The audit's changed drill is stricter, and still needs each flipped server to be named.
A second attempt ran the server's tests on ONNX Runtime 1.22, and a photo-sized network on two threads. It found [a false alarm](601-a-model-that-writes-to-its-weights.md).
