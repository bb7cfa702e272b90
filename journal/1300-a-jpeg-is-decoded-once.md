# 1300. A JPEG is decoded once

**The problem.** A JPEG has no checksum, and a decoder stops reading when its image is full. So a hole of zeros, or a part that came twice, often decodes without complaint.
We guessed at such damage from the bytes, and decoded a photo with a flat area a second time without its end, to see whether the end mattered. That refused whole files
which phones and scanners write (records after the last row with no end marker, stray bytes, more rows than declared, colour sampled at a third), and still answered most files with a short repeat.

**Options.**

| | Result |
|---|---|
| libjpeg-turbo, with warnings as errors | Refuses all 29 test files with a repeat. But it accepts 9 of 10 progressive files that were cut at a marker, and refuses every whole file with 30 stray bytes. It is C that reads strangers' bytes, and needs cmake and nasm to build. Its pixels are the same as ours. |
| Refuse whenever the decoder leaves bytes unread | Simple, and it refuses the same whole files. |
| **Ask our decoder what it left unread, and refuse what that shows to be damage** | Chosen. |

zune-jpeg has no call for that. But it takes any reader, and asks it whether the file has ended only while it searches for a marker, which it does once it has all the blocks that come before one.
So our reader notes those places. `tests/test_hostile_photos.py` fails if a new zune-jpeg behaves otherwise.

**The rule.** Unread bytes amid the image are damage. So is a scan that needs more bytes than it has: after each progressive scan the decoder finds ones, which are no code.
Unread bytes after the last block are what cameras leave too, so they are damage only if the file shows it: some part comes exactly twice, or the bytes are more blocks that end as an encoder ends a scan.
Where the two cannot be told apart, the whole file wins.

**Numbers.** Files answered of 200 ImageNet photos, each saved at quality 90 as baseline / optimised / progressive / with restart markers, and changed at a random place.

| | `7f21f53` | Now |
|---|--:|--:|
| Whole, with 30 to 12,000 random stray bytes | 193 / 198 / 200 / 199 | 200 / 199 / 200 / 200 |
| Whole, with a trailer and no end marker | 0 / 0 / 0 / 0 | 200 / 199 / 200 / 200 |
| 100 bytes came twice | 158 / 136 / 97 / 153 | 45 / 41 / 10 / 19 |
| 1 KiB came twice | 31 / 24 / 71 / 4 | 0 / 0 / 0 / 0 |
| 4 KiB came twice | 1 / 4 / 53 / 0 | 0 / 0 / 1 / 1 |
| 512 zeros in place of a part | 0 / 0 / 11 / 0 | 0 / 0 / 1 / 0 |
| 4 KiB of zeros | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 |
| 512 bytes missing | 0 / 0 / 43 / 2 | 0 / 0 / 42 / 1 |
| The last 300 bytes missing | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 |
| The last 300 bytes missing, and text appended | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 |

The last row was at first 194 / 102 / 197 / 184, and we took that for a small price. It was not: text is sound codes, so half a photo followed by an error page was answered too.
A file with no end marker is now refused if the last 32 bytes that were decoded are text. What remains is a file that was cut off and followed by enough binary data with no 0xFF in it.
That is a whole picture with other blocks and a trailer, and any share of the picture can be lost in that way. `Content-Digest` catches it.
Two whole files of 1,600 are still refused, where the stray bytes happen to read as damage. All 5,000 unchanged photos that we have are answered, as before.

A photo of 12 megapixels with a blank sky took 88 ms of CPU, and now takes 64.

**Wrong guesses.**
- Any part that comes exactly twice looked like damage. Sound photos have such repeats of 52 and 60 bytes, from two neighbouring units that are alike, so the least is 80.
- We first counted the surplus blocks only if every code was valid. Where a hole ends, the codes are out of step and one may be invalid, so one such place is allowed.
- zune-jpeg cannot decode colour sampled at a third. Those rare files go to `jpeg-decoder`, which cannot say what it left unread, so they are checked only for an early end and for zeros.
- The review expected this to delete 230 lines. Accepting stray bytes by default takes more code than refusing them, and the checks grew by about 260.
