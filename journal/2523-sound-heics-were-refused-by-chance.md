# Sound HEICs were refused by chance

Found by an independent test of photos at e63038ca, as a regression from [2134](2134-heics-as-cameras-write-them.md). Two of 18 photos of 12 megapixels in 10 bits were refused as ending before their data.

That check changes a stream's last bytes, and refuses it if nothing shows. But it compared only the brightness, and in 10 bits only the left half of that. The last bytes code the lower right, and often only its colour. So it rested on the decoder's warning alone, which about one changed stream in 200 escapes, and a photo has 48 tiles.

It now compares every sample of every plane. All six files from that test are answered with libheif 1.15.1 and 1.23.1. Our first try hung on grey photos, for whose missing planes libde265 reports a size at random.

The cost is half as many bytes again to hash, which we did not time. Test: `test_a_heic_whose_last_bytes_hold_only_colour_is_whole`.
