# Two promises about photos

An independent list of the promises at 5ad347da found that the documents disagreed twice. The stronger promise stands in each. No code changed, so there is no cost.

**Damage.** `docs/photos.md` said that a damaged file is refused, and `PROMISES.md` counted some that were answered as outside the fault model. A damaged photo must be refused. Those that still get through ([2130](2130-a-jpeg-ends-with-its-picture.md)) are an open bug, with the expected failure `test_a_flipped_bit_is_noticed_without_a_digest`.

**Pixels.** The audit allowed about one grey level and cited `docs/bundles.md`, which gave no bound. `docs/photos.md` allowed two, and only with no recipe. They measure different things, and `docs/bundles.md` now promises both, with a recipe or without: one level on average, and two for any value. On 60 real photos, as baseline and progressive JPEG, PNG and WebP, the worst mean was 0.22.

That check found one limit. With Pillow 13.1, a bicubic squeeze of 12 of 300 photos, all of them tall, had values 3 to 10 levels from ours. Told to resize across and then down, it came within one, so it seems to begin downwards for those. Stored bundles fix our order, and the promise names it.
