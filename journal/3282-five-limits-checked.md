# 3282. Five limits, checked against the code

A review found no fix possible for five wrong answers. Each argument is that two cases look the same to us. We looked for places where they do not. Three of the five claimed too much.

| Limit | The argument | What we found |
|---|---|---|
| A class in no photo | Two models can agree on every photo, and differ on that class. | It holds. `train` has the weights, but no way to tell which inputs are real photos of the class. |
| A fault on rare inputs, and a flip inside an inference | Only a second run shows it. | It holds, but background jobs made second runs rarer. [Mended](3280-a-spot-check-has-a-live-querys-rights.md). |
| Damage that leaves a valid photo | A sound client could send the same bytes. | We answered some files that were not valid. See below. |
| An input that the model fails on is rebuilt | Until its job ends, it looks like any other. | A query was still rebuilt after its own job had crashed, which is mended. And a frontend does not tell the others of an error or NaN, as it does of a crash, so each must learn it. That could be mended. |
| A majority that nobody reaches | It gets the same messages as in an outage of the store. | It holds. A wiped store's nodes cannot be named: they only read the bundle store, so one that joined after the last order leaves no trace there. |

## Damage
Ten photos were saved at 160x120 with an EXIF orientation. Each file had 120 single bits flipped, half of them in its first 700 bytes, or 100 for a PNG. Where release 0.5 gave other pixels, we asked `djpeg -strict`, the chunks' checksums or Pillow whether the file was valid.

| | Flips | Refused | The same pixels | Others, and valid | Others, and not valid |
|---|--:|--:|--:|--:|--:|
| JPEG: plain, progressive and with restarts | 3,600 | 1,073 | 812 | 1,706 | 9 |
| PNG | 1,200 | 982 | 158 | 0 | **60** |
| PNG, now | 1,200 | 1,199 | 1 | 0 | 0 |
| WebP: lossy and lossless | 2,400 | 606 | 40 | 1,749 | 5 |
| GIF | 1,200 | 65 | 28 | 1,107 | 0 |

- **PNG.** Its decoder verifies only the chunks that it needs, and we read the orientation from others. A flip there had the photo answered on its side. Now every chunk's checksum counts, and the file must have its end. The test is `test_a_png_is_refused_if_the_part_that_turns_it_is_damaged_or_cut_off`.
- **JPEG.** Eight of the nine have a few stray bytes before a marker, at which libjpeg only warns. We accept those on purpose, since cameras write them. In the ninth, the EXIF's marker became a reserved one. Not mended.
- **WebP.** libwebp refuses these five, and our decoder does not. We did not find out why. Not mended.

HEIC and AVIF were not tried again.
