# Three limits of photos and training that stay

No code changed for these, and each has an expected failure.

**A class that never wins costs a small model its parity model.** That is the price of [2527](2527-classes-that-no-photo-showed.md), and no photos can mend it if the class is a placeholder. We looked for a safe size again. On the photos, a model whose class never wins is the same as one whose class is for a mark that no photo has, and a crop or int8 can erase that. The only size that is sure to keep it is the model itself in floats, which costs as much as the re-sending that such a bundle already gets. The test is `test_a_class_that_never_wins_leaves_a_model_its_parity`.

**A resumed `train` repeats its search.** Found by an independent test of `train` at 11ee8e25, where a kill lost 90 s of it. Only learning has checkpoints. The repeated search goes by a stopwatch, so it may also decide not to learn, and leave a checkpoint unused. Saving it means storing quantised networks and their times, and times from before a crash may not hold after it. We did not try that. The test is `test_a_resumed_run_does_not_search_again`.

**Colours at half resolution differ from Pillow's at edges.** An independent test of photos at 11ee8e25 suspected HEICs in a limited range. We compared eight AVIFs of 96x64 with Pillow's, with no resizing, under libheif 1.15.1.

| Grey levels, for the worst photo | Mean | Most |
|---|--:|--:|
| 4:4:4, full range | 0.1 | 1 |
| 4:4:4, limited | 0.7 | 2 |
| 4:2:0, full range | 2.3 | 51 |
| 4:2:0, limited | 2.5 | 50 |

So the range is not the cause. The libraries enlarge the colour planes differently, which the format leaves to them. Doing that ourselves would change the answers of stored bundles for nearly every HEIC and AVIF, and we did not try it. The test is `test_an_avifs_colours_are_enlarged_as_pillow_does_it`.
