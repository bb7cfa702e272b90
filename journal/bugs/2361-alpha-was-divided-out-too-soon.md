# 2361. Alpha was divided out too soon

**How it showed.** An independent test of the fixes at 4747d245 sent a grey AVIF in limited range with premultiplied alpha. Its pixels were 24 levels from Pillow's.

**The cause.** The range was stretched last, so its offset of 16 was divided by alpha too.

**The fix.** It is stretched first.

**The cost.** One more copy of each row, for greys in limited range.

**The test.** `test_greys_in_a_limited_range_are_stretched_before_alpha_is_divided_out`.
