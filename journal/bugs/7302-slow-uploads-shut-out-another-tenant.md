# 7302. One tenant's slow uploads had another's photos refused

**Found by** an independent test of the known issues at db498c4a.

**How it showed.** Beside forty uploads of 4 MB at 4 Mbit/s, 56% of another tenant's photos were `overloaded` on an idle fleet. A proxy did the same, and there no flag helped.

**Cause.** The memory for bodies was given in the order of asking. So was that for background work, and the limit that bodies share with connections.

**Fix.** A tenant may have only a part of what the others leave ([7300](../7300-a-tenant-has-a-part-of-what-the-others-leave.md)), and 10 MiB whatever else fills the process. A proxy goes by the caller's token, and counts all tokens that no frontend has taken as one. The same run now refuses none.

**Test.** `test_one_tenants_slow_uploads_leave_room_for_anothers`, with large and small uploads, at a frontend and at a proxy. `memory/tenants.rs` has the arithmetic.

**Cost and what is left.** See 7300. A tenant can still send more than a core can refuse, and the kernel's socket buffers are not counted.
