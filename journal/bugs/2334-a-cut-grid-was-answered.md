# A tiled HEIC or AVIF that was cut off was answered

Found by an independent test of photos at 952d516f. With libheif 1.23.1, 18 of 20 cut HEICs and 19 of 20 cut AVIFs were answered as exact. With 1.15.1, 6 of 20 AVIFs were, if other bytes filled their length. Our tests of damage had used no tiles, though every phone does. There were three causes.

- A tile that lay beyond the file's end left our checks with no streams to look at, and so they passed. That now refuses the file.
- New releases of libheif leave out a tile that they cannot decode, unless asked to be strict. We now ask, and relent only over an unknown description of colours.
- Release 1.15 did not find damage in a grid's tile that it found in the same kind of image alone, so our choice of libaom seems not to reach tiles. Before 1.19, each tile of an AVIF is now first decoded alone.

Neither release now answers any of those files. The cost is a second decoding of a tiled AVIF with an old libheif, whose time was not measured. Test: `test_a_grid_is_refused_wherever_it_is_cut`.
