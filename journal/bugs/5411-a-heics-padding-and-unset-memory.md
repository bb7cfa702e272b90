# 5411. A HEIC's padding and unset memory

**Found by.** An independent test of the clients and files at db498c4a. The missing slice and the overrun came from looking for the same mistake.

**How it showed.** A HEIC that stated 512 × 384 and was coded as 512 × 512 was answered from all of its rows. One that lacked its last slice was answered with the allocator's filling there. About one noise in 200 near a stream's end passed too.

**The cause.** We took an image's size from its stream alone. libde265 has no warning for blocks that no slice had, or for reading past the end.

**The fix.** Each image and tile must have its stated size. A picture that may hold the filling is decoded again with another. A stream that needs two readings gets a third, with bytes added.

**The test.** `tests/test_invalid_photos.py`.

**The cost.** Small photos that some Android phones wrote with padding are refused. [5401](../5401-which-damaged-photos-are-valid.md) has the times.
