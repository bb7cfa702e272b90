# 805. A door paused just after it began to listen

**How it showed.** In an attack on [563](563-a-proxy-listened-too-soon.md), we sent a request with 20 ms as soon as a starting proxy took a connection. In 24 starts its refusal took up to 49 ms.

**The cause.** The door then grew the process's table of descriptors, for which Linux stops a threaded process's caller for tens of milliseconds. Frontends have the same door.

**The fix.** Both grow it first of all. In twelve starts the slowest refusal then took 20.8 ms, by the client's clock.

**The test.** `test_a_starting_door_has_grown_its_table_of_descriptors_before_it_listens` in `tests/test_late_refusals.py` failed without the fix, for both.

**The attack.** We only ran its test again, 18 times on loaded cores, and it passed.
