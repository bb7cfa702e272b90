# 1263. A byte-order mark renamed a tenant

**How it showed.** In a file of tokens that began with a mark, the first tenant had another name, so `--tenant-share` said that it had no token. Before a comment, the mark had the file refused.

**The fix.** Tokens, certificates, keys, the settings and a backend's configuration are decoded by one call of `encoding_rs`, which heeds the marks of UTF-8 and UTF-16. Marks further in, as in files that were joined, are dropped too.

**A wrong step.** That call replaces malformed bytes, and at first we let it for every file. Settings in Latin-1 had been refused, and a path in them would now have named another file.
They are refused again. Tokens and keys may still have comments in any encoding, as they always could.

**The tests** are in `tests/test_byte_order_marks.py`.
