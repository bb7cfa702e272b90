# 258. A proxy kept a dead link

**How it showed.** With timeouts of 2 s, nothing was answered for 70 s after a firewall forgot the proxy's connections.

**The cause.** A stuck connection was kept while any call on it had a second to go, and new calls went on joining it.

**The fix.** After 2 s the frontend is dialled again, and the old connection takes no new calls. It stays for those that it has, since the frontend may only be frozen. The wait doubles for each connection so kept, up to 32 s.

**The test.** `a_dead_connection_is_replaced_however_patient_its_calls_are`, in `crates/core/tests/client.rs`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** An independent attempt played 200 random runs of `crates/core/tests/client_chaos.rs`, in which every connection is forgotten at times, under calls of 10 ms to 30 s. In each, every call was answered from 35 s after the faults. No real processes were used.
