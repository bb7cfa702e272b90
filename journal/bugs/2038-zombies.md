# Crashes left zombies

**Found by** the check of entry 1720. **Cause.** A loader waited for its dead workers only before a fork, and the last to die had seldom finished dying by then.

**Fix.** It also does so each second. Ignoring `SIGCHLD` would be simpler, but the server must first read how the worker ended.

**Test.** `test_a_dead_worker_stays_no_zombie_though_no_fork_follows`. **Cost.** One wake-up a second for each loaded version.
