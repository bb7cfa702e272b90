# A frontend read all of its models at once

Found by an independent test under a memory limit at 5ad347da. A frontend that had taken its models one by one was killed when it restarted. Each opening checked for room before any had read its file.

Files of over 32 MiB are now read one at a time, so a start with several takes the sum of their hashing. With five models of 100 MiB, the peak fell from about 500 MiB to 130. Test: `tests/test_large_bundles.py`.

The cost is that slower start, which was not measured.
