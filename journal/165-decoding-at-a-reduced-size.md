# Decoding large JPEGs at a reduced size, with the decoder that we had

**Problem.** A 1080p JPEG took 6.7 ms to prepare and a 12-megapixel one 67, which is more than the whole deadline. We wanted 4 and 30.
A trial had reached that with libjpeg-turbo, which is C and needs an assembler to be quick.

All times here are from one core of a shared AMD EPYC virtual machine that had other work, and move by a fifth between sittings.

## Which decoder
Decoding alone, in ms, for the photos of `benchmarks/photo_model.py`, which have two bits a pixel:

| | 1080p in full | at 1/2 | at 1/4 | 12 MP in full | at 1/4 | at 1/8 |
|---|--:|--:|--:|--:|--:|--:|
| **zune-jpeg 0.5.20,** kept | 6.9 | 6.3 | 5.1 | 54 | 31 | 25 |
| libjpeg-turbo with its assembly, through Pillow | 8.2 | 6.3 | 5.6 | 100 | 36 | 31 |
| mozjpeg, without assembly | 14 | 9.7 | 6.3 | 85 | 33 | 25 |
| libjpeg-turbo-rs | 9.0 | 7.0 | 6.1 | 64 | 35 | 27 |
| The same, decoding only the crop | 8.0 | 6.5 | 5.8 | 43 | 34 | 25 |

We set out to contain a C decoder, and then found that the Rust one we already used can scale, which [entry 41](041-small-photos-first.md) says it cannot.
So there is no C. What is left at a reduced size is Huffman decoding, at about 10 ms a megabyte in all of them. That is also why cropping saves
only about 6% on top, and we do without it.

## How far to reduce
EfficientNet-Lite0 with a centre crop, on ImageNet photos enlarged to each size, as `benchmarks/reduced_photos.py` does. Enlarged photos have less fine
detail than a camera's. The times are for decoding and resizing a mosaic of real photos, saved at quality 85.

| | Labels kept | Top-1 | ms |
|---|--:|--:|--:|
| 1080p (1,000 photos; 293 kB), in full | | 76.4 | 5.6 |
| at 1/2, which leaves 448 pixels | 98.9 | 76.6 | 6.2 |
| **at 1/4, which leaves 256** | 96.6 | 76.5 | 4.4 |
| 12 MP (400 photos; 1.5 MB), in full | | 79.8 | 80 |
| at 1/4, which leaves 448 | 99.5 | 80.0 | 36 |
| **at 1/8, which leaves 256** | 98.5 | 79.8 | 28 |

At quality 95 the files are twice as long, and take 6.8 and 39 ms. The labels that change are near ties, and accuracy does not move. We guessed that a sharper
filter would undo the extra blur, but Hamming's kept 96.2% at 1080p and bicubic 96.5%. **A half is slower than the whole,** whose transform is
vectorised, so it is never used, and a photo with a side under 1,024 pixels keeps its pixels. The bundle states the 256, as `reduce_to`.

## Which way is up
The `image` crate reads one SHORT in one EXIF block. Pillow also reads a LONG, falls back on XMP, joins a JPEG's EXIF segments, and looks after
a PNG's pixels and in its texts. We now do the same, and refuse other types of orientation. Pillow clips a 16-bit grey PNG to white, which nobody
wants matched, so serving refuses those and training skips them. `tests/test_pixels.py` holds training and serving within two grey levels on 58 files.
