# Classes that no photo showed

Found by an independent test of `train` at 952d516f, and left open by [2326](2326-a-class-with-no-photo.md). With over eight classes, one that was in none of the photos got only a warning, and a new network or a crop could erase it. We found that it got not even that unless another class had over 20 photos held out.

**What real models do.** We trained ResNet-18 on two sets, and ran each size on 480 photos from 120 ImageNet classes that had not been put in either. The model was sure of at least three photos in 67 of those classes.

| Trained on | Classes with no photo | Tile | Agreement | Where the model is sure | Of the 67, erased |
|---|--:|--:|--:|--:|--:|
| The demo's seven scenes | 969 | 224 | 93.8% | 99.4% | 0 |
| | | 192 | 85.8% | 97.2% | 0 |
| 8 common classes, and 400 of one photo | 677 | 224 | 96.3% | 100% | 0 |
| | | 168 | 79.4% | 94.5% | 0 |
| | | 144 | 71.5% | 86.5% | 0 |

So refusing every such model would take the parity model from any large classifier with uneven traffic, and save no class here. But a model whose last class is a mark in a corner was offered sizes that never see the corner.

**Fix.** A class with no photo needs some evidence, however many classes and photos there are.

- `train` first looks for it among the photos that were not held out.
- If 30 other classes have just a few clear photos, they are a sample of the missing ones. Each size must keep those 80% as often as all answers.
- Otherwise a model of 100 classes or more gets only its own weights on whole photos, with nothing learned.
- A smaller model gets no parity model. One of its classes may have a feature to itself, which int8 would clip.

**Cost.** A model of 9 to 99 classes loses its parity model until the missing photos are added. A large one that is trained on few scenes, as the demo's is, loses its smaller sizes. For ResNet-18 the best size for each number of members was the whole photo already.

**Still open.** A missing class can need more detail than all of its stand-ins, or be clipped in a large model's int8. Two models that agree on every photo can differ in that, so no rule on the photos can pass one and refuse the other.

Tests: `test_no_size_is_offered_that_could_erase_a_class_with_no_photo`, `test_many_rare_classes_stand_in_for_those_with_no_photo`. The expected failure is `test_a_class_with_no_photo_is_kept_though_it_needs_more_detail_than_they_do`.
