# 5108. Threads gave a second answer

**Found by** a review of the design at db498c4a. [4150](../4150-the-same-code-on-every-server.md) had left `--inference-threads` out of its rule.

**Wrong guess.** The flag looked harmless. Three models and 29 of 30 single operators gave the same bits on one to four threads. The other, a 3x3 convolution of 130 channels, did not. Behind a gate that no probe opens, two servers then gave two exact answers.

**Fix.** A precedent names the number of threads: the one that all servers have, or else one. A server with another number uses the precedent's for that version, and `status` says so. A model that our kernels run wholly is exempt.

The first attempt let servers only drop to one thread, and kept the others out. A fleet whose first server had the flag then lost all the rest, which three tests of fences showed.

**Test.** `test_all_servers_of_a_version_use_the_same_number_of_threads`.

**Cost.** A change of the flag takes effect on a serving version only at `record-answers`. Until then a server may use more threads than it was given.
