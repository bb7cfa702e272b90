# 3541. dav1d goes first, and libaom judges what it declines

AV1 fixes every sample, so the quicker decoder gives the same planes. We had kept to libaom because Debian 12's dav1d 1.0 does not check where a tile's data ends. Release 1.5 does in its strict mode. We tried only 1.5.4, and use nothing before 1.5.

| CPU for 12 megapixels through a frontend, ms | Three rounds | Beside 0.5 |
|---|--:|--:|
| 0.5 | 900, 918, 900 | 1 |
| libaom, with [3540](3540-a-heic-is-read-twice.md)'s strips | 655, 648, 650 | 0.72 |
| dav1d, on one thread | 245, 248, 255 | 0.27 |

These are four enlarged photos without grids, on a busy Zen 4.

**A wrong guess:** that strict dav1d refuses all that libaom does. It answered all 110 files that had text after their frame, since it passes over units that it does not know. So it gets only a stream that is headers and one frame. Then both answered the same 60 of 990 damaged files, each with a flipped bit near its start, and with the same pixels. Sound files kept their pixels, film grain included.

**Why libaom stays.** Strict mode may refuse a sound file that libaom takes, and an answer should not depend on what is installed. A damaged file is therefore decoded twice.

The forecast is still libaom's, since the frontend does not load either library. With dav1d it is about 1.6 times too long. The tests use dav1d only where it is installed, and Debian 12 has no such release. We ran them once with 1.5.4 by hand.
