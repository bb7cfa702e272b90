# EXIF hid a hole in a WebP

Found by an independent test of photos at 952d516f. With 512 zeros in their pixels, all of 205 WebPs with EXIF were answered, and none without. We find such a hole by decoding the file again without the end of its pixels, which must fail. That cut also took off the EXIF that the header announces, so it always failed.

The second decoding now gets a file of the pixels alone. That costs a copy, and only for a file with a run of zeros. Test: `test_what_follows_a_webps_pixels_does_not_hide_a_hole_in_them`.
