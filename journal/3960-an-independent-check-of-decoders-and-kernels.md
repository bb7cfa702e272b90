# 3960. An independent check of the decoders and the kernels

**The problem.** Both were largely rewritten for speed. This check looked for a wrong exact answer, a crash or a hang, with files and graphs that their tests do not have. It found two wrong answers, with one cause, and one false claim.

## A HEIC whose pixels depend on memory

**How it showed.** A model that hashes every pixel was served by release 0.5 and by the new build. While decoders were being killed, one sound HEIC got another answer, once. The first guess was the signals, and it was wrong. That file gave five different rows in 60 readings with no fault at all, and over 50 when other photos came between.

The file is in 4:4:4 and implies the default scaling lists. libde265 1.0.11 then seems never to set the list for a 32 × 32 block of the red difference. We inferred that from the symptoms and the cure, and did not read its source.

| Where | What that memory held | Result |
|---|---|---|
| Release 0.5, with a new process for each photo | Always the same | One answer, with colours that are somewhat off |
| A stored bundle, in a kept process (3924) | What earlier photos left | **Another answer each time** |
| A new bundle, whose memory is filled (3540) | A large constant | **Green and pink patches.** The mean error was up to 71 levels. This is older than the rewrite. |

| Option | Verdict |
|---|---|
| Fill the memory with zeros | It would repeat, but the colours would stay off. Not built. |
| Keep a process for new bundles' HEICs only | They fall back on libheif for rare layouts, and this shows that the libraries are not to be trusted with old memory. Not built. |
| **Keep a process only for WebP** | Stored bundles have 0.5's pixels again, for 120 of 120 HEICs. A small HEIC or AVIF pays for a process again, as in 0.5. |
| **Name the default lists in the stream,** for new bundles | It changed 18 of those 120, of which half were made to be of this kind. All 18 are now within one level of pillow-heif with libde265 1.1.3. |

**What is left.** A stored bundle keeps 0.5's colours for such a file. Its mean distance from the source was up to 13 levels more than a right decoding's. Those pixels still come from memory that nobody set, so another C library might give others.

## PyTorch's graphs never reached the kernels

The documents said that they do. On a server, torchvision's quantised ResNet-18, MobileNetV2 and MobileNetV3 all stayed on the runtime, with right answers. The exporter makes zero points with `ConstantOfShape`, which counted as a size that the input may decide. An operator that reads only `Constant` nodes no longer does. All three now run on the kernels, with the runtime's bits.

## What held

| Tried | Result |
|---|---|
| 995 sound files and 6,114 damaged copies, under 11 ways to resize, against 0.5. The four ways that 0.5 lacks were compared with the build before the rewrite. JPEGs came from `cjpeg` with 13 kinds of sampling, restart markers and all orientations, from 1 pixel to 12 megapixels. | Every sound JPEG, WebP and AVIF has the same bits. No damaged file is newly let through, and three are newly refused. |
| Damaged WebPs that both releases accept | 18 of 377 have other pixels than in 0.5. The 16 that we compared have exactly Pillow's. |
| 508 requests with large JPEGs, some of them in bands; 1,636 small files in turn; 1,721 from 12 clients | The answers and refusals of 0.5, but for one more damaged WebP that is refused |
| 120 signals that killed or froze decoders, and 42 more after the repair | A 503 or the right answer, but for the HEIC above. No process was left. |
| 410 random graphs, of which about 250 ran on the kernels: both quantisers, odd paddings, scales that make ties, sums at Winograd's limit, AVX2, AVX-VNNI, `--compute-as avx2`, three threads | All have the runtime's bits. On AVX2 the reference was a server with no kernels. |
| Lite2 in floats and int8, ResNet-50, EfficientNet-B0, RegNetY, DINO and ViT, with up to three threads and cancelled queries | The runtime's bits |
| 35 rounds of flipped bits at random places in their weights | Each was noticed before an answer left |
| `bench` under freezes | No violation in 131 reconstructions of Lite2 and 46 of ViT |

**Not tried.** Files from real phones, HEICs in tiles or with 10 bits, Arm, and flipped bits in a parity model's weights.

**The changed tests.** Those for flipped bits and saturation in `test_kernels.py` are as strict as before, and the second now also shows which server is on the kernels. `strips_give_the_pixels_that_the_whole_photo_does` went with the strips. Its successor is narrower: it has no orientation, padding or sampling filter.
