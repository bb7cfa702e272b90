# 582. Strangers had a tenant's first long head refused

**How it showed.** With strangers' unfinished heads filling their 16 MiB, a new connection with a token and a head of over 8 KiB was refused (514).

**The cause.** The newcomer was the one to find no room, and a head must be read before its token is known.

**The fix.** No stranger's head is refused. Beyond 48 KiB each, strangers share 16 MiB by [the allocator's count](580-connections-held-what-nobody-counted.md), and the oldest are closed. So they may hold more than before, and a tenant that sends a long head very slowly can be closed as one of them.

**The test.** The second case of `test_strangers_long_heads_leave_room_for_a_tenants`, and `test_the_oldest_strangers_long_heads_make_room_for_newer_ones`. Both failed without the fix.

**The attack.** An independent attempt read this fix and ran its tests on busy cores. It tried no other way.
