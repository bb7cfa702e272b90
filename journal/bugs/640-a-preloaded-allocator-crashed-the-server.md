# 640. A preloaded allocator crashed the server

**How it showed.** With jemalloc or tcmalloc in `LD_PRELOAD`, as many images for machine learning have, no server started. It crashed, or could not load ONNX Runtime. Both had worked before [our own `operator new`](600-operators-are-sealed-too.md).

**The cause.** There were two. ONNX Runtime frees with the sized `delete`, which only the usual C++ library passes on to ours. Those allocators have their own, and so freed our memory with the wrong size, and behind the seal's back. And tcmalloc calls `new` as it starts, before it can say how large an allocation is.

**The fix.** The executable also has the sized forms and the forms for arrays. Until the first model is sealed, they only call `malloc` and `free`. It costs nothing. With each of the two real libraries, 70 models then answered over 7,000 queries.

**The test.** `test_a_server_runs_with_a_preloaded_allocator` in `tests/test_seals.py` failed without the fix, once for each cause.

**The attack.** Servers ran with the real jemalloc, mimalloc, tcmalloc and TBB's proxy, and with the C library's checking allocator and the C++ library preloaded. Each gave over 4,000 answers, none wrong.
tcmalloc's debugging build stops a server as it starts, since memory from its own `new` goes to `free`. That was left.
