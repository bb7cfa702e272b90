# Strangers take turns by size

**Found by** the checks of [665](665-a-flood-still-delays-newcomers.md), which only argued about a shared address.

**How it showed.** Up to 3,000 connections a second, each with a thousand calls and no token, got most of a tenant's new connections from that address dropped.

These are the medians for 30 newcomers of each size, in one run each, without TLS. The code of each try is in the commit "Try ways to refuse in time, behind temporary switches".

| | One row | Sixteen rows |
|---|--:|--:|
| The newest first | Dropped | Dropped |
| A first read of 512 bytes, and then to the back | Dropped | Dropped |
| Those with under 2 KiB waiting first | 24 ms | 2.7 s |
| Both | 22 ms | Dropped |

Small ones first doubled a large newcomer's wait in a burst of small strangers, from 180 to 350 ms.

**Fix.** So sizes take turns, as addresses do, in classes of a factor of four. A flood of one size then delays only its own class. We did not repeat the table for this form.

**Test.** `test_nor_does_one_from_its_own_address_that_has_sent_far_less` failed without it.

**What cannot be had.** If a flood has a newcomer's address and size, nothing tells them apart until they are read, and TLS greetings are all alike. Probes then waited for 96% to 99% of the flood's time. `test_probes_do_not_wait_for_a_flood_that_looks_like_them` replaces an expected failure that went by 60 ms of wall time.

**Cost.** An allocation for each connection, and a system call for each turn that a stranger waits for.
