# 1056. A node that started passed over a damaged record

**How it showed.** An independent check of the operator's commands found it. With a model's settings cut short in a folder store, a new frontend gave reconstructions below its `min_confidence`. With its record cut short, `/classify` was answered by another model.

**The cause.** What could not be read was left out, which is right only for a node that has an earlier copy.

**The fix.** A node that has no such copy counts the model as one that it has not loaded. It refuses its queries, and `/classify` if that may be its own, and is not ready if it has nothing else to serve.
An unreadable file among the records is a model only if `lasting` has its name, so a stray file still costs nothing. So a store that no command of this release has written to has no such guard for `/classify`.

**The test.** `test_a_frontend_that_starts_refuses_a_model_whose_records_are_damaged` in `tests/test_lost_stores.py` failed before.

**The attack.** An independent check's empty and truncated settings and damaged records were refused. A flipped bit in a field's name was not ([1131](1131-damaged-settings-passed-for-none.md)).
