# A JPEG's data must end where its picture does

Found by an independent test of photos at 5ad347da. Half of the JPEGs that were cut in two and filled with 0xAA were answered as exact. Journal 1300 had let any bytes follow the last block unless they showed damage, and both decoders overlooked 16.

Now every restart interval must end at its last block. Our baseline decoder reports that itself, and any other JPEG has its codes walked once more, refinements included. That replaced the guards, the tests for text and the search for repeats. Three kinds of surplus can be told from damage, and pass: a pattern that begins only after the last block, under eight bytes that hold no unit, and a Samsung phone's records, whose directory says where they start. That last format was tested only on a file that we made.

| Answered, before and after | Of 250 real JPEGs | Of 200, made progressive |
|---|--:|--:|
| Cut, and filled with 0xAA | 125, 0 | 5, 0 |
| 100 bytes twice | 15, 0 | 15, 6 |
| 512 bytes missing | 0, 0 | 27, 0 |
| 512 zeros | 1, 1 | 3, 3 |
| A flipped bit | 213, 198 | 138, 118 |

786 sound files, from Pillow, `cjpeg`, `jpegtran` and installed packages, kept their pixels. What is left keeps the count of blocks, so it is a valid JPEG of another picture, and only `Content-Digest` can catch it.

**Cost.** Whole files are now refused if they have eight or more irregular bytes before the end marker, an unknown maker's records with no end marker, or more rows than they declare. Each is also what a cut file with other data after it, or a flipped bit in the height, looks like. A file that has lost only its last byte to zeros still passes for a padded one.

Tests: `test_no_other_data_stands_in_for_the_end_of_a_photo`, `test_zeros_that_mean_a_flat_area_do_not_stand_in_for_the_end_of_a_jpeg`.
