# A GIF's margins were black

Found by an independent test of photos at 11ee8e25. Release 0.4 has it too. ffmpeg cuts a transparent GIF's first frame to its opaque part. Pillow gives the rest the colour of the clear index, which clear pixels inside the frame have too, and our decoder left it black. That changed 7 of 50 labels of ResNet-18.

The margins now get that colour, or the palette's first if none is clear. A first frame that reaches beyond its picture had a like fault, since we cropped it and Pillow enlarges the picture. Programs disagree there, so it is refused. An animated WebP's margins were already as in Pillow.

**Cost.** Those refusals, and a second reading of each GIF's header. Stored bundles get the mended pixels too, so until an upgrade is over, old and new frontends differ on such a file. A field in the manifest would have left every stored bundle wrong.

Tests: `test_a_gifs_margins_have_the_colour_that_pillow_gives_them`, `test_what_programs_disagree_on_is_refused_with_the_fix`.
