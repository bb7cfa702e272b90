# Sound HEICs were refused by chance

Found by an independent test of photos at e63038ca, as a regression from [2134](2134-heics-as-cameras-write-them.md). Two of 18 photos of 12 megapixels in 10 bits were refused as ending before their data.

That check changes a stream's last bytes, and refuses it if nothing shows. But it compared only the brightness, and in 10 bits only the left half of that. The last bytes code the lower right, and often only its colour. So it rested on the decoder's warning alone, which about one changed stream in 200 escapes, and a photo has 48 tiles.

It now compares every sample of every plane. All six files from that test are answered with libheif 1.15.1 and 1.23.1. Our first try hung on grey photos, for whose missing planes libde265 reports a size at random.

An independent test of that fix found 14 of 750 files with text in their stream answered, where none had been. libde265 leaves what follows an early end as it was allocated, so two readings had agreed only by luck. The allocator now fills new memory during the check, and none of the 750 is answered (`test_a_heic_with_text_in_its_stream_is_refused_whatever_was_in_memory`). That needs glibc.

The cost is that filling, and half as many bytes again to hash, which we did not time. Test: `test_a_heic_whose_last_bytes_hold_only_colour_is_whole`.
