# Memory was counted by a guess

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** One request of 0.6 MB took a frontend to 1.6 GB. One background batch held 57 of 60 MiB, and got nine in ten live photos refused. A batch that could never fit was told `overloaded` by an idle frontend.

**Cause.** A named side of an output was taken to be 128, and JSON to be as short as binary. Each check looked at one part of a request, and the one for background work left out the request's own.

**Fix.** `Footprint` holds a request's whole need: its files, its decoded rows, and its outputs or its response. Outputs are counted as they come, since only running a detector shows their size. Reserving the most that a row may have would refuse any batch of over 15. A need that could never be met is `too_large`, with the number of rows that fit.

**Tests.** `tests/test_request_memory.py`.

**Cost.** Some requests that were answered now need smaller batches or more `--max-buffered-mb`: JSON responses of over 5 million floats, and background batches of over 30 MiB. Two of 24 MiB no longer run at once.

**A fault of the first fix.** It checked background work again after each photo, against all that was held by then. An independent test showed four workers refusing each other halfway, so that none finished. Background work is now promised its whole need as it begins, from an account of its own (`test_a_background_batch_is_not_refused_halfway_for_what_came_later`).
