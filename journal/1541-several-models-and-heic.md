# 1541. Several models for one upload, and HEIC in a child process

## Several models

**Problem.** Tagging, moderation and an embedding took three uploads and three decodings.

| Option | |
|---|---|
| Fan out in the proxy | It would still decode three times, and do nothing for a caller without one. |
| One query with several outputs in the core | Versions, canaries, groups and deadlines all belong to one model, so each rule would need a second form. |
| **A request for each model, at the edge** | Chosen. Each goes the usual way, so its rollout, its counts and its receipt are as ever. |

The requests share only a cell for their rows. The one with most time fills it. If that one is refused, the next tries with its own deadline.
An exact result must be what its model gives alone, so two models share a decoding only if they take the JPEG at the same scale. The decoder then covers both crops.

One response cannot leave at several deadlines, so it leaves within the longest. The last model is given up on a thirty-second of that sooner, as a partial batch's rows are, or its refusal would make the others late.
A receipt has one bundle. The others follow its end, where an older frontend does not look.

## HEIC and AVIF

| Option | |
|---|---|
| The `heic` crate | It is under the AGPL. |
| libheif, linked or loaded in the frontend | It is C++ on strangers' bytes, our allocator cannot count its memory, and a crash ends every query. |
| A pool of children | It would save the 11 ms of starting one, of 400 for a phone's photo, and let one photo harm the next. |
| **A child for each photo** | Chosen. It does the resize too, so only rows come back. |

Measured with libheif 1.15 on a busy machine, as time and the child's peak memory: 0.03 s and 36 MB for a small photo, 0.42 s and 110 MB for a grid of 12 megapixels,
1.06 s and 329 MB for 49, and 0.34 s and 151 MB for an AVIF of 12. libheif 1.23 took 0.30 s for the grid.

**Wrong guesses.**
- We limited the child's data to its forecast, and every allocation failed. Our allocator had reserved more than that before it began, so the limit now counts from there.
- We expected the codecs to refuse a file with zeros in place of its end. Both paint over them. HEVC cannot hold such a run, and a blank AVIF of 12 megapixels had no more than three, so 128 in a coded item are refused.
  Other damage inside a stream may still be painted over, and only `Content-Digest` catches it.

## The worst gap between the ways in

`benchmarks/uploads.py` found it in Python. A PIL image was compressed as a PNG, which took 23 ms for a small one, and one of 12 megapixels was refused for its size.
An image that has only been opened now goes as its file. Others go as a PNG without compression, written by us in 0.9 ms where Pillow takes 12.6, or as a JPEG if that would not fit. They now take 3 and 86 ms.
