# Sound AVIFs got wrong pixels

Found by an independent test of photos at 952d516f, with files from Pillow and `avifenc`. We asked libheif for RGB and trusted it. The figures are mean distances from Pillow's pixels in grey levels, with libheif 1.15.1.

| File | Before | Now | |
|---|--:|--:|---|
| Premultiplied alpha | 64 | 0.6 | We ask for the alpha too, and divide by it. |
| A grid whose tiles repeat its turn | 84 | 0.1 | The library's copy of the file has the turn on the grid alone. |
| YCgCo | 76 | Refused | So are the other matrices that are not plain YCbCr. |
| RGB in a limited range | 17 | Refused | |

The cost is those refusals, of files that take special flags to write. A matrix that only the stream names, with no `nclx` box, is not seen. The tests are in `tests/test_heif_layouts.py`.
