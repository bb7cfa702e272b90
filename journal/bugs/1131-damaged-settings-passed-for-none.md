# 1131. Damaged settings passed for none

**How it showed.** An independent attack on [1056](1056-a-damaged-record-was-passed-over.md) found it. With one bit flipped in the name `min_confidence`, or with the settings' file gone, a new frontend gave 57 of 230 and 54 of 228 reconstructions below the confirmed 0.95.

**The cause.** Unknown fields are ignored and missing ones take their defaults, so that releases can share a store.

**The fix.** It is partial. Every release writes `min_confidence`, so defaults that lack it cannot be read, and a node that starts refuses the model.

**What is left.** Damage to a value or to another name leaves valid settings, and a model that an older release deployed has no key at all. It would take a checksum or a second copy, which older releases do not keep up as they write. We did not try that. `tailcut configure MODEL` shows what the store has.

**The test.** `test_settings_with_a_flipped_bit_are_not_believed` in `tests/test_lost_stores.py` failed before. Its second case shows what is left, and is expected to fail.

**The attack.** An independent check read and changed settings that both older releases had written, and damaged none.
