# A flipped bit in the store was believed

An independent test of the operator's tools at 5ad347da flipped one bit of a model's record, and every node served a version that had been rolled back. A frontend that started beside a damaged list of fences used a fenced server.

Only settings had a checksum, and an unreadable list of fences was taken for an empty one.

Models, settings, metadata, the store's key and the fences now end with one checksum. It is a last JSON field, which 5ad347da passes over; an envelope would have been unreadable to it. Metadata is a map of structs, so there the checksum has the shape of an entry. A frontend gives out no ring until it has read a whole list of fences.

A value that an older release wrote has no checksum until it is next written. A value that is edited by hand must lose its checksum.

Tests: `tests/test_damaged_stores.py`, and `no_flipped_bit_changes_what_is_read`.

An independent test of this fix found that damaged metadata, or a damaged key, passed for none. The next command wrote over it, and a repeated `--once` brought back a version that had been rolled back. Commands now fail until that key is restored or deleted, and `status` names it. Test: `test_no_order_writes_over_damaged_metadata`.

**Cost.** Each value grows by about 30 bytes, and is hashed as it is read. That was not measured, and is on no query's path.
