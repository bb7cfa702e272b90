# An arithmetic JPEG's surplus went unseen

Found by looking at the damaged files that [2528](2528-arithmetic-jpegs.md) let through, and that release 0.4 refused with all others. We had put them down to chance. But of four such files, libjpeg found 6, 266, 552 and 829 bytes left over.

**Cause.** The check replaces the data's last 8 bytes, and wants to see a change. If that split a 0xFF from its zero, it made a marker, and the decoder's error passed for the change. So about one file in 256 had no check for surplus. And 8 bytes were more than an encoder needs to close its data.

**Fix.** The cut keeps such a pair together, and takes 4 bytes.

| Answered | Before, of 200 real photos | Now, of 250 |
|---|--:|--:|
| Whole | 200 | 250 |
| 512 bytes missing | 0 | 0 |
| 512 zeros | 1 | 1 |
| 100 bytes twice | 2 | 1 |
| A flipped bit | 1 | 0 |

The damage was at other places in the second run. Its two files are another matter than the first four: `jpegtran` writes each of them anew byte for byte. They are valid photos, so [2529](2529-a-flip-that-leaves-a-valid-photo.md) applies, and only refusing every arithmetic JPEG would stop them. An ordinary JPEG hides more: 155 of the same 200 were answered with a flipped bit.

**Cost.** A whole file is refused if its last 4 bytes change no pixel. We met none. Test: `test_so_it_is_if_its_picture_ends_before_its_data`.
