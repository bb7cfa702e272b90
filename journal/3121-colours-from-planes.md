# 3121. A HEIC's and an AVIF's colours come from its planes

**The problem** is in [2685](bugs/2685-three-limits-of-photos-and-training.md): libheif repeats each sample of an AVIF's halved colours, and Pillow interpolates them. On a real photo that is 0.3 grey levels on average and 18 at most. On patches of random colour, four pixels wide, it is 15 and 133. The pixels also depended on the machine's release of libheif, and on libheif at all, which kept us from using another decoder.

## Where to get the planes
| Option | Result |
|---|---|
| Ask libheif for the image as it is coded | **Our first plan, and it cannot work.** Asked so, release 1.15.1 gave RGB at full size for an AVIF in 4:2:0. |
| Ask libheif to interpolate | Not tried. Release 1.15 has no such option, and later ones would still define the pixels. |
| Load libavif | Not tried. It is one more library, whose result depends on its release and on whether it was built with libyuv. |
| **Call libaom and libde265, which libheif brings along** | Chosen. We already read the boxes and called libde265. We join a grid's tiles ourselves. |

libheif still reads each file's boxes, so what it calls malformed stays refused. It also decodes the layouts that we do not, such as overlays, and all photos of stored bundles.

## The arithmetic
Both codecs fix every sample, so any decoder that conforms gives the same planes. `planes.rs` is the definition, and a checksum of 2,000 random images pins it. Its factors fit in 16 bits and its sums in 32, so that vector code can give the same bytes. Tiles are joined first and the file's crops and turns come last.

We began with the standard's own equations. They were not enough:

| Patches, against the reference | libheif 1.15 | The standard's equations | Chosen |
|---|--:|--:|--:|
| AVIF 4:2:0, full range, BT.601 | 15.5, 133 | 0.16, 1 | 0.16, 1 |
| AVIF 4:2:0, limited, BT.709 | 16.9, 144 | 1.16, 12 | 0.11, 1 |
| AVIF 4:4:4, 12 bits, limited, BT.709 | 2.09, 14 | 2.00, 14 | 0.13, 1 |
| HEIC 4:2:0, limited | 0, 0 | 0.49, 1 | 0.01, 1 |

Each pair is the mean and the most, in grey levels. The references are Pillow 13.1 and pillow-heif 1.10 with libheif 1.23.7.

The gaps fit three habits of libyuv, which Pillow's libavif uses for the usual matrices. It holds the factor for blue to 2, where BT.709 in a limited range needs 2.11. It cuts deeper samples to 8 bits first. And it does not interpolate the last column, even of an odd width. Models are trained on those pixels, so we follow all three, though the standard's are the truer colours. libheif stretches a limited range to 256, and we follow that for a HEIC.

We tried about 90 AVIFs: each sampling, 8 to 12 bits, both ranges, nine matrices, odd sizes, grids, turns, alpha, and boxes that contradict their streams. No value was over 2 levels from Pillow's, except with premultiplied alpha (8 at most, and 1.04 on average, for alphas from 100 up). Of 46 HEICs, none was over 3 from pillow-heif's. For all of these files a stored bundle gave release 0.5's bytes.
One HEIC outside that set does differ: when it is mirrored and has an odd width, libheif 1.23 gives other colours at edges than it does for an even width. We give both the same, as 1.15 does.

**HEIC is in the same field,** although its colours were right. Otherwise a quicker decoder would need a second new recipe. Its halved colours are repeated, since pillow-heif repeats them.

## Going back
`input.heif_colours` is in every new bundle that takes photos, or the fault would remain by default. Raising the format for it would make release 0.5 refuse all of those, and a fleet that went back would lose its models. We left the format alone. A frontend of 0.5 overlooks the field and gives a HEIC or an AVIF the pixels that it always gave, which is its known fault. So while both releases run, one version can give such a photo two slightly different answers.

## What it costs
Of 640 files with damaged data, both paths answered the same number: 3 HEICs with a flipped bit. Of 320 with a changed byte in their boxes, 9 more grids are answered, all with the sound file's pixels. An alpha plane that is not needed is no longer decoded for an AVIF, so damage there goes unnoticed, and changes nothing.

The conversion is plain code for now. In a development build on a busy machine, a photo of 12 megapixels took 1.04 s of CPU against 0.73 as an AVIF, and 1.01 against 0.85 as a HEIC.
