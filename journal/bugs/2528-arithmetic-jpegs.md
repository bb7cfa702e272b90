# Arithmetic JPEGs can show that they are whole

An independent test of public photos at 5ad347da found one refused. [2331](2331-jpegs-that-stay-refused.md) gave up, since a decoder supplies zeros for whatever was cut off. We had not asked how many it needs. To find out, we put so many zeros after the data, then other bytes, and looked whether `djpeg`'s pixels changed.

| Of 100 photos, those that needed | Up to 8 zeros | 9 to 16 | 17 to 64 | More |
|---|--:|--:|--:|--:|
| Whole | 100 | 0 | 0 | 0 |
| Whole, with a blank lower third | 6 | 94 | 0 | 0 |
| Cut at 50% or at 95%, with an end marker | 0 | 0 | 0 | 100 |

**Fix.** Such a file is decoded three times. Other bytes after 24 zeros must change nothing, and others in place of its last 8 must change something. It also needs its end marker. All 200 whole files are answered, and none of 400 that were cut, with or without a filling. With 512 bytes missing, 512 zeros, 100 bytes twice or a flipped bit, 1, 0, 1 and 1 in 100 are, since those happen to end with their picture.

Trusting a `Content-Digest` would not have done. Our client and `tag` compute one for any file, so it shows only that nothing happened on the way.

**Cost.** Three decodings, and no `--reduce-to` for these files. The few damaged ones that pass were refused before, with all the whole ones.

**Still open.** A progressive one, or one with restart markers, has many ends, and each would take a decoding of its own. It is refused, and told why. The expected failure is `test_it_may_have_several_parts`.

Tests: `test_a_jpeg_may_be_coded_arithmetically`, `test_such_a_jpeg_is_refused_if_it_is_cut`.
