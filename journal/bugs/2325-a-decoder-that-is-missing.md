# A missing decoder changed the result in silence

Both were found by reading the code at 5ad347da.

- We ask libheif for libaom, since dav1d paints over damage ([1441](../1441-damage-inside-a-heic.md)). Where that could not be chosen, another decoder was used. An AVIF is now refused there as `unavailable`, with what to install. That costs sound AVIFs on a machine with only dav1d, or with a libheif before 1.15. Test: `test_no_avif_is_left_to_a_decoder_that_overlooks_damage`.
- Without libheif, `train` skipped every HEIC and AVIF as unreadable, and measured its bundle on the rest. A fault of the machine now stops it and is named, which costs nothing elsewhere. Test: `test_training_stops_if_libheif_is_missing`.
