# 862. Stray bytes passed for an unread end

**How it showed.** An optimised JPEG with a flat area and 30 stray bytes before its last marker was refused as damaged. It had been answered before.

**The cause.** [It could be decoded without its last 16 bytes](620-zeros-stood-in-for-a-photos-end.md).

**The fix.** A JPEG is refused only if it can do without 256. A hole mostly leaves far more unread. Of 2,400 files with a hole, 208 now get a label, where 193 did. All of those are progressive.
A sound file with a flat area and more stray bytes than that is still refused, since it cannot be told from one with a hole.

**The test.** Two cases of `test_a_jpeg_with_a_flat_area_may_have_stray_bytes_before_its_end` in `tests/test_hostile_photos.py` failed without the fix.

**The attack.** We sent 96 sound JPEGs with flat areas above, below or on both sides, and up to 240 stray bytes. They were grey or coloured, and some were progressive or had restart markers. All were answered. No new holes were tried.
