# 1102. A part of a JPEG came twice

**How it showed.** An independent check of the clients found it. A JPEG in which 4 KiB came twice, as when an upload is resumed too early, was answered as a garbled picture. Pillow takes such a file too.

**The cause.** The extra bytes are sound codes. They leave the end of the scan unread, but [we looked for that](620-zeros-stood-in-for-a-photos-end.md) only in files with a run of zeros.

**The fix.** We also look for it if a scan has the same 32 bytes twice. Only what follows a byte of ones is compared, through a table of a fixed size, so that costs next to nothing. A sound file that repeats itself, such as a drawn pattern,
is decoded twice. It is refused only if it also has over 256 [stray bytes](862-stray-bytes-passed-for-an-unread-end.md).
Restart markers must now come in their order, with at most one to spare, since a repeat that spans one leaves no end unread.

**What is left.** About one repeat in ten of 1 KiB passes, and more of the shorter ones. So may one in a file that also has a flat area in another scan. So may a repeat or a hole in a progressive JPEG's scans of last bits, which changes the picture by a level or so. WebP is not searched for repeats.

**The test.** All cases of `test_a_jpeg_in_which_a_part_came_twice_is_refused` in `tests/test_hostile_photos.py` failed without the fix. `test_a_jpeg_may_repeat_itself_where_its_picture_does` guards the other side.
`test_nor_is_one_in_which_a_short_part_came_twice_answered` shows what is left, and is expected to fail.

**The attack.** An independent check repeated a part of a white sky, which has no byte of ones, and got a shifted picture. The start of each kilobyte is now searched for a short code that recurs.
So a sound JPEG with a large flat area is decoded twice, as one with its own tables already was. `test_so_is_one_whose_flat_area_came_twice` failed without that.
None of another check's 950 sound JPEGs was called damaged, but a flat area hid a later repeat ([1117](1117-a-flat-area-hid-a-repeat.md)).
