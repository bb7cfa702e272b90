# Arithmetic JPEGs stay refused

An independent test of public photos at 5ad347da found one. zune-jpeg can decode them with its feature `arith`, so we built that, and tried it and libjpeg-turbo 2.1.5 on 100 photos that `jpegtran -arithmetic` had recoded.

| Decoded with no complaint | zune-jpeg, strict | `djpeg` |
|---|--:|--:|
| Whole | 100 | 100 |
| Cut in half | 0 | 0 |
| Cut, and filled with 0xAA | 56 | 1 |
| Cut, with an end marker | 90 | 90 |

An arithmetic encoder may drop its last zeros, and a decoder supplies as many as it needs. So the rule of [2130](2130-a-jpeg-ends-with-its-picture.md), that the data ends where the picture does, has nothing to check, and half a photo would be labelled as exact. The refusal stays, and says how to save the file. Its cost is those files.

The same choice stands for irregular bytes before the end marker, which 2130 measured both ways: allowing them answered 125 of 250 cut files. A `Content-Digest` cannot vouch for them, since our clients compute one for any file, whole or not.

The expected failures are `test_a_jpeg_may_be_coded_arithmetically` and `test_irregular_bytes_may_come_before_the_end_marker`.
