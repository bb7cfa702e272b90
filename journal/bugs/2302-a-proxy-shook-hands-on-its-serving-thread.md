# A proxy shook hands on its serving thread

**Found by** the medium audit at 5a5d83cb, on a very busy machine.

**How it showed.** One of 393,212 responses came 6.7 ms late, from a proxy whose frontends were coming back. It wrote nothing for 12 ms, and did not wait for a core.

**Cause.** It is not proven, but the proxy made its TLS handshakes with frontends on the thread that serves, for up to four links to each at once.

**Fix.** They run on the thread for handshakes, as a frontend's do.

**Test.** `test_a_proxy_shakes_hands_with_frontends_on_another_thread`.

**Cost.** A few switches of threads for each new link. A flood of callers' handshakes shares that thread.
