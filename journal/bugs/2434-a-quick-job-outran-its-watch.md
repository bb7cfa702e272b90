# 2434. A job could take all memory between two looks

**Found by** the check of [2233](2233-room-for-jobs.md). In a container of 500 MiB, one operator filled a tensor of 1 GiB before its server looked, and the kernel killed the worker. Kubernetes ends the whole container for that.

**Cause.** Memory was watched from outside, every 20 ms.

**Fix.** The runtime takes its tensors from our allocator. Beyond what the warm-up held and 8 MiB, that asks the cgroup for room first, and fails the job if there is none. Workers take turns at this under a file lock, and touch the pages before they let go. None waits over half a second, since the holder may be frozen. The watch stays, for memory that is no tensor.

**Test.** `test_so_are_those_that_take_it_all_while_their_server_cannot_look` freezes the server, so that no look can help.

**Cost.** An uncontended lock for each new tensor. Under a limit, an unusually large one takes three reads of the cgroup's files.
