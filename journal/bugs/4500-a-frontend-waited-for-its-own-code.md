# A frontend waited for its own code

**Found by** the audit's medium form on `a6eaa934` (seed 806466126). Eleven refusals were up to 307 ms late, all at one frontend that was half a second old. The late responses of [1890](../1890-the-audit-with-workers.md) were at new processes too.

**How it showed.** For 310 ms that frontend wrote nothing. Its serving thread waited for a core every few milliseconds before and afterwards, but not once in between, and no core's watcher saw a pause. So the thread was asleep.

We had `perf` record the kernel's stack at each switch of each door's serving thread, but it missed that one process. In all the others, the thread slept for over 1.5 ms outside `epoll_wait` only once. That was for 40 ms, in `filemap_fault` on a page of the executable, in a frontend that was 1.4 s old. No request happened to fall due then. **So the cause is proven for the stall of 40 ms, and inferred for that of 310 ms.**

**Why.** [2109](2109-a-door-listened-while-cold.md) reads the executable into the page cache at the start. That does not keep it there. This machine's kernel reclaims pages that nobody touches (DAMON), and had read 370,000 of them again in its first twelve minutes, with 84 GB free. A page of code that has not run yet is such a page, so a new process meets most of them. The disk was busy with builds. Memory pressure in a container would do the same.

**Fix.** A frontend or proxy locks its executable and libraries in memory before it listens. That needs `CAP_IPC_LOCK` or a `ulimit -l` of about 70 MiB. Without either it only reads the file, as before. The Helm chart drops every capability, so its pods depend on their runtime's limit.

| Option | Why not |
|---|---|
| `mlockall` | It would also lock the allocator's reserve, and stop it from giving memory back. |
| Locking pages as they are touched | It is the first touch that waits. |
| Running from a copy in memory | It needs no right, but each process would have 70 MB of its own. |
| Excusing such waits in the audit | Its clients would still wait. |

**Cost.** All 70 MB of code count as resident, where 31 to 41 MB did at the start. Processes share them, and they were already in the page cache. The largest flood in the tests now peaks at 415 MiB of its 512.

**A changed test.** `test_no_photo_takes_more_memory_than_the_limit_says` allowed a peak of 150 MB, of which 31 to 39 were the program's file. That left 111 to 119 MB for the process's own memory. It now leaves out the file and allows 110. An independent review found that as strict.

**Test.** `test_a_door_keeps_its_code_in_memory_when_the_page_cache_is_dropped`. Before the fix, one photo took twelve major faults there.
