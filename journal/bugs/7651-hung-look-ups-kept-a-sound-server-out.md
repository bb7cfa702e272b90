# 7651. Hung look-ups kept a frontend from a sound server

**Found by** an independent test of the fix for [7307](7307-a-frontend-panicked-for-want-of-a-thread.md), which caused it.

**How it showed.** While eight servers' names hung, a restarted server with a sound name was still unused after 40 s.

**Cause.** Look-ups shared a runtime's eight threads for blocking work. One that was given up kept its thread, and each redial added another.

**Fix.** A name has one look-up at a time, on a thread of its own that ends with it, and all who ask share the answer. If no thread can be started it waits for the runtime's. Dropping the cap would have kept up to 512 threads for ever, and redials would still have filled them.

A proxy also looked its hosts up one after another, and gave each 2 s. So each hung name delayed all others, and a name server that took longer was never heard. Its look-ups still begin in turns, but none waits for another, and each has 30 s.

**Test.** `tests/test_hung_names.py`, with a stand-in for the resolver.

**Cost.** A thread is started for each look-up, and there is one for each name that hangs. An address in digits needs none.

**Left.** A look-up that began before its name server came back must end before that name is asked for again. At a limit on processes, hung names can hold up the others.
