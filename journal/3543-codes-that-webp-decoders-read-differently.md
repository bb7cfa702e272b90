# 3543. Codes that WebP's decoders read differently

[3360](3360-what-five-limits-left.md) left a wrong answer: a lossless WebP whose simple code names one symbol twice. Reading `image-webp` 0.2.5 showed a second case. It numbers two symbols as they are listed, and libwebp sorts them.

| Option | Verdict |
|---|---|
| A newer `image-webp` | There is none. |
| libwebp for lossless files | It is C, so even a sticker would need a process, and wait behind HEICs. That needs warm processes first. |
| **Walk the codes ourselves, and refuse** | Chosen. It is our rule for any file on which programs disagree. |

We had thought that only a decoder could reach those codes, since coded images lie between them. But the walk needs no pixels: only how many there are, and the highest group that a literal names. It runs after the decoder, whose limit on memory has by then refused any bomb.

400 sound files of every effort, with palettes and alpha, kept their pixels. Of 1,200 with a flipped bit in their first 120 bytes, one had been answered with other pixels than Pillow's, and now none is. The other verdicts did not change.

The cost is 170 lines, which libwebp would replace.
