# 1441. Damage inside a HEIC or an AVIF

**The problem.** The independent check replaced the end of a coded stream by text, or 512 bytes of it by noise. Of 80 such files, 78 were answered as exact.

**The rule** is the one that JPEGs have: a stream must end where its last block does.

| Option | Result |
|---|---|
| libheif's `strict_decoding` | It refused 1 of 96. |
| **libaom in place of dav1d** | It refused 80 of 80, as it checks a stream's last bits. A photo of 12 megapixels takes 0.47 s in place of 0.23. |
| **A second pass through libde265, for the warnings that libheif drops** | It refused 79 of 80, and 74 of 80 that were coded without wavefronts, as phones do. That photo takes 0.41 s in place of 0.31. |
| A decoder plugin of our own, which would save that pass | Not built. It depends on a part of libheif's interface that changes between releases. |

All 60 whole files were answered, as were grey, transparent, lossless and 4:4:4 ones. No file from a real phone was tried. The times are single runs on a busy machine.
What still passes is probably damage that ends a stream early, which libde265 takes for the end of a slice. libheif before 1.15 cannot be told which decoder to use.
