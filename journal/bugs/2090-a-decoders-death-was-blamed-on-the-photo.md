# A decoder's death was blamed on the photo

**Found by** independent tests of the clients and of the operator's tools at 5ad347da.

**How it showed.** A frontend that was stopped as systemd stops it, by a signal to all its processes, answered `bad_input`, "the photo is damaged", for each HEIC or AVIF that it was decoding. A frontend with no libheif said `bad_input` too. No proxy tries a 400 elsewhere, and `tag` recorded it for good.

**Cause.** Every end of the child but its own exit codes counted as damage.

**Fix.** Only the child's own verdict blames the photo. SIGTERM or SIGINT starts the decoding once more. Ignoring them in the child would leave a gap while it starts. Any other death, a failed allocation or a missing library is `unavailable`, with the cause `decoding`. The limit on CPU time now ends the child by SIGXCPU, which nothing else sends, and that is `too_large`.

**Tests.** `tests/test_stopped_decoders.py`, and two checks in `tests/test_heif.py` that had asserted the 400.

**Cost.** A file that does crash libheif is tried on a second frontend.
