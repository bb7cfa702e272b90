# 234. Rows that the encoder clamps joined groups

**How it showed.** Beside floats that were 25% too bright in one channel, 6 of 11 ordinary reconstructions had another label, at a
confidence of 1.00. This is the case that entry 193 did not trace.

**The cause.** What could join a group was judged by the most lenient channel, with 6% to spare. The encoder clamps each channel and the
model does not, so the decoder subtracted an output that the parity never held.

**The fix.** A request is `exact_only` unless each value rounds to a pixel of its own channel, by the encoder's own arithmetic. The cost is
that floats from a resize that overshoots are no longer rebuilt, unless the client clips them.

**The test.** `test_a_row_that_the_encoder_would_clamp_joins_no_group`, which failed without the fix. The review's reproduction can no longer
tell, since its one ordinary row is now left with no group. A copy with two more ordinary rows, under `parm`, had 13 of 17 reconstructions
spoilt before the fix and 0 of 7 after it.

**The attack.** An independent attempt checked that copy. Its bright rows, its bound of 0.3 and its least counts are the original's, and the policy
does not change which rows may join a group, so it is as strict. Run again, it had 13 of 18 spoilt before the fix and 0 of 8 after it. Floats
that were normalised in torchvision's order, rounded to 16 bits or to three digits, or blended, were all still grouped.
