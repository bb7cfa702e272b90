# New bundles decode JPEGs whole

Found by `benchmarks/hub_models.py --large`. Reduced decoding changed 3 of 600 labels. A new bundle now has no `reduce_to`, or 65535 under a recipe, which 5ad347da reads alike. Stored bundles are unchanged.

Large JPEGs take more time, which was not measured again, and those beyond a frontend's memory or 64 megapixels are `too_large` without `--reduce-to`. The same file also gets a new digest, so it needs a new version's name. Test: `test_a_new_bundle_decodes_a_large_jpeg_whole`.
