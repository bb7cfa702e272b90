# Crops and mirrors that libheif refused

Found by independent tests of photos at 952d516f and e63038ca. Two kinds of sound file were called damaged. With libheif 1.23.1 it was any HEIC or AVIF without tiles that was cropped by more than a margin. With 1.15.1 it was any of 10 bits that was mirrored.

**Cause.** Release 1.23 limits the coded image by the size that is left after the crop. Release 1.15 mirrors only 8 bits. And we reported every error of the library as damage.

**Fix.** A photo with a crop or a mirror now reaches the library without its transformations, and we apply them in the file's order. That leaves the library's limits in force. A photo that is only turned, as a phone's is, stays with the library and keeps its pixels. If the library says that it lacks a feature or that a limit of its own is passed, the refusal says so, and `tag` leaves the file for a later run.

| Refused, of 60 made files | Before | Now |
|---|--:|--:|
| libheif 1.15.1 | 6 | 0 |
| libheif 1.23.1 | 15 | 0 |

Those are AVIFs and HEICs of 8 and 10 bits, with tiles and without, under ten chains of transformations. All come within 0.8 grey levels of Pillow's. Of 360 files from other encoders, none that was answered before moved by over 0.1.

An independent test of this fix found that a crop which starts on half a line was one line higher than libheif's. We now round as it does (`test_a_crop_that_starts_between_pixels_moves_left_and_down`).

**Cost.** Such a photo is copied once more for each crop or turn. Test: `test_a_photo_is_cropped_turned_and_mirrored_in_its_files_order`. It runs on the system's libheif, so on Debian 12 only its mirrors failed before.
