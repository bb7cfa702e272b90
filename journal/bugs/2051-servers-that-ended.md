# Frozen servers that ended

**Seen** in entries 1241 and 1560, and never traced.

**The attempt.** One server was frozen 40 times, for 50 ms to 25 s, and had its loader killed five times. It lived. We then gave it a process group of its own, and ended the program that had started it. A running server lived, and a frozen one died.

**Conclusion.** POSIX hangs up on a process group that is orphaned while a member is stopped, which is what 1560 saw. That is how a shell's jobs are meant to end, so nothing was changed. We could not provoke the case of 1241 in any other way.

**Cost.** None, since nothing was changed.
