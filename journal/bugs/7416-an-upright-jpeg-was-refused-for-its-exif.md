# 7416. An upright JPEG was refused for its EXIF

**Found by** an independent test of the clients at ed0c19fc, with two files from Pillow's tests.

**How it showed.** An orientation of 1 was called malformed if it was a signed number, as gThumb writes it, or if its table counted too many entries.

**Cause.** We judged its form, and not whether it had two meanings.

**Fix.** Signed numbers are read as Pillow reads them. A table that is cut off is refused only if it asks for a turn.

**Test.** `test_an_odd_exif_is_no_fault_if_it_has_one_meaning`.

**Cost.** None.
