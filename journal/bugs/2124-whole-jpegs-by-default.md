# New bundles decode JPEGs whole

Found by `benchmarks/hub_models.py --large`. Reduced decoding changed 3 of 600 labels. A new bundle now has no `reduce_to`, or 65535 under a recipe, which 5ad347da reads alike. Stored bundles are unchanged. Test: `test_a_new_bundle_decodes_a_large_jpeg_whole`.

That alone made JPEGs of over 27 megapixels `too_large`, as progressive ones of 24 already were. Resizing row by row would not help a progressive file, whose coefficients must all be kept, and a larger pool would raise the bound on the frontend's own memory. So a photo that needs over 80 MiB now goes to the child process and the pool that HEICs have, whose default rises from 512 to 768 MiB to hold a phone's 200 megapixels. Tests: `tests/test_large_photos.py`.

An independent test on a busy machine found that a JPEG of 12 megapixels went from 29 to 71 ms, so 34 of 40 were refused under the default 60 ms. With `--reduce-to 512` none was. The same ONNX file gets a new digest, so it needs a new version's name. Until frontends of 5ad347da are upgraded, they refuse a new bundle's JPEGs of over 27 megapixels.

The cost is that time, those digests and those refusals. [2327](2327-a-phones-jpeg-was-late.md) takes back most of the time.
