# 5401. Which damaged photos are valid

**The problem.** Damage that leaves a valid file cannot be noticed. Nobody had shown that all of the damaged files that we answer are valid. We damaged real photos, and asked a strict reader about each one that was answered.

| Format | Damaged files | Answered, and not valid | Now |
|---|--:|--:|--:|
| JPEG: a flip, 32 zeros, or 100 bytes lost or twice, against `djpeg` | 3,600 | 1 | 0 |
| Lossy WebP: a flip, against Pillow's libwebp | 6,000 | 1 | 0 |
| HEIC: 512 bytes of text or noise | 3,600 | 2 | 0 |

`djpeg` had no warning for the other 1,529 JPEGs that were answered, among them 188 with zeros and 2 with bytes twice. It does not see a few stray bytes that it has already buffered. We still take under eight of those before the end marker, if they are no whole unit, since cameras write them.

**Wrong guesses.** We expected the HEICs to have a wrong entry point, of which libde265 warns. None had any warning. Five that we first counted had their damage in a colour profile, and the sound photo's pixels. The real ones had run past the end of their data, on zeros that libde265 makes up. We also expected the WebP to overrun its last partition, and it was the first.

| For a WebP that runs over | Verdict |
|---|---|
| libwebp for every lossy file | A sticker would need a process. |
| Decode twice, with two bytes added | The same pixels do not show that the byte went unread. |
| **Take off the zero that ends each partition,** so that the byte which our decoder makes up is that one | All 500 first partitions and 1,500 last ones from libwebp's encoder had such a zero. Any other file is checked by libwebp in a process. |

| For a HEIC that is larger than it states | Verdict |
|---|---|
| Crop it | Frontends of two releases would give two exact answers during an upgrade, and libavif shrinks such a file instead. |
| **Refuse it** | New releases of libheif do so too. |

**Default scaling lists.** [4200](4200-heics-that-libde265-misreads.md) compares two decodings in filled memory, and so keeps right answers to the bit. Sending all such streams through our own planes would change those server by server, so it stays. We closed three gaps: a C library that cannot fill memory now always takes our planes, alpha is compared too, and an image in several pieces or inside `meta` is checked as others are.

**A stored version's AVIFs** keep libheif's colours. To change them in place would give one version two answers. The order that changes them for a whole fleet is a new version. `test_a_version_of_release_0_5_gives_an_avif_pillows_colours` is an expected failure. New versions now refuse the AVIFs that only libheif could compose.

**The cost,** in milliseconds of CPU for a photo, process included, in three alternating runs on a busy machine. Every sound file kept its pixels.

| | Before | Now |
|---|---|---|
| 250 JPEGs | 2.9, 2.7, 2.9 | 2.7, 2.7, 3.4 |
| 310 WebPs | 10.2, 11.1, 10.7 | 10.2, 11.2, 10.7 |
| HEICs of whole blocks, which are [read once](3925-a-heics-tile-is-read-once.md) | 49, 53, 52 | 51, 55, 52 |
| Other HEICs, and with libde265 1.0.11 those with wavefronts | 73, 77, 78 | 98, 99, 101 |
