# 5305. An album dropped a photo that had no `filename`

**Found by** an independent test with other programs' requests at `db498c4a`.

**How it showed.** Three photos got two answers, each one place too early. The same test sent a boundary with `=` and no quotes, as Java's clients do, and was told that its form was no photo.

**The cause.** A part counted as a photo only by its `filename`, which is optional, and every other part was dropped. And a Content-Type that a strict parser refused was taken for no form at all.

**The fix.** A part is dropped only if nothing suggests a photo: it has no `filename`, no `image/` type, no zero among its first 1,024 bytes, and not the name of a part that has. The boundary is read as the parts' own parameters are.

**The cost.** A binary field that is no photo now gets a `bad_input` entry, where it was ignored.

**The tests.** `tests/test_forms.py`.

**What the first fix got wrong.** An independent test of it found that an empty part declared as bytes was still dropped, and that the empty field which Rails puts before its files took a place. Now that type counts as a photo, and such a field does not. A form with no `filename` at all is refused if any part would be dropped, as it was in 0.6.
