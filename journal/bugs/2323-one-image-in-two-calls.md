# One PIL image in two calls

Found by an independent test of the Python client at 952d516f. `gather(client.classify(image), client.embed(image))` sent half-decoded GIFs, which were answered as exact, and raised errors or crashed for other formats. Each call reads its photo on a thread, and Pillow loads an opened image lazily, from one file position.

An image is now read under a lock, which is chosen by its identity from a fixed set. A lock kept on the image would stop it from being copied, and a single one would encode all images in turn. The cost is that calls which share an image encode it one after the other. Test: `test_calls_may_share_an_image_that_has_only_been_opened`.
