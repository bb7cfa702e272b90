# A phone's JPEG was late

Found by an independent test of [2124](2124-whole-jpegs-by-default.md). With ResNet-18 and the default 60 ms, 57 of 60 uploads of 12 megapixels were refused, where release 0.4 refused one. The refusal did not name `--reduce-to`.

The file is not read twice. A frontend spent 29 ms on each in its own code, against 19 for a reduced one, and another 19 in the kernel. mimalloc gives a block of 32 MiB back as soon as it is freed, whatever its delay, and the photo's pixels take 35. So each photo faulted in 9,000 pages. A frontend now keeps blocks of up to 64 MiB until its next sweep, as its allocator always meant to.

| Median ms to decode and resize 3.2 MB | Given back | Kept |
|---|--:|--:|
| One thread | 41 | 25 to 26 |
| A second thread reads the codes ahead | 31 | 24 to 34 |

The second thread gains nothing once the memory is kept, and was taken back. Resizing strip by strip would need no large block, but a sideways photo is resized downwards first, which the library cannot do in strips with the same rounding.

The forecast for this photo was 38 ms, which by itself refused it beside a model of over 20 ms. It is now 27. A refusal names `--reduce-to` if that would reduce the photo. Test: `test_a_phones_jpeg_reuses_the_last_ones_memory_and_its_refusal_names_the_flag`.

We repeated the first test twice, in turn with 0.4, on a machine whose other load varied widely. In the calmer round 32 of 40 were answered, and 28 by 0.4. In the other, where even a small photo took 37 ms in our turn and 24 in the release's, 4 were, and 40 by 0.4.

**Cost.** A frontend holds such a photo's memory for up to four seconds longer. The pixels are the same.

**Still open.** The first photo after each sweep pays for its pages, and any takes about 10 ms longer than a reduced one. So a slow model or a busy frontend can refuse a photo that 0.4 answered.
