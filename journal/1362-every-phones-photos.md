# 1362. Photos as phones and clients send them

**Problem.** Whole photos were refused for their wrapping or their size: a form, base64 in lines, a motion photo, a GIF, 64 megapixels, and 12 with alpha or progressive with all its colour.

- **Forms.** The body is already in memory and counted, so the photo is a slice of it. A streaming parser would have copied it. A field that is named like one of our parameters is refused,
  since `exact_only` must never be overlooked.
- **Base64.** Line ends are dropped, and spaces amid a line are not. A space there is most often a `+` that was decoded as part of a URL, and dropping it would shift every later bit.
- **Motion photos.** The forecast counts bytes up to the first end marker, which one vectorised search finds. That is sound only in a file of one scan, where nothing else can hold those two bytes.
- **Size.** The limit of 64 megapixels guarded memory that a reduced JPEG never takes, so such a file may have 256. Alpha is now dropped in place.
  A progressive 12-megapixel JPEG without subsampling needs 74 MiB for its coefficients alone, which no scale avoids. So a tenant's photos now share all of `--max-buffered-mb`, in place of three quarters.
- **Animations.** The first frame of a WebP is made a still file, so that it gets the same checks for damage and the same pixels.

**HEIC and AVIF are still refused.** The pure Rust decoder that we looked at, `heic`, is under the AGPL. libheif is C++ that would read strangers' bytes inside a frontend, where the allocator cannot count its memory and a crash would end every query.
It belongs in a confined child process, which has not been built.
