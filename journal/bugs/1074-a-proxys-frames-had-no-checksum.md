# 1074. A proxy's frames had no checksum

**How it showed.** An independent check of the core found it. One flipped bit between a proxy and its frontend, in a tensor or in the scores, made all 40 answers wrong, and they were marked `exact`. The same flips between a frontend and its servers were all caught.

**The cause.** Those links' frames have a CRC-32, since TCP's own checksum is weak. The proxy's had none.

**The fix.** Each frame has two now: one for its head, and one for its body. A frontend reads a body as it comes, so the last piece of a damaged one is an error. The connection then closes, and the proxy asks again as after any lost link.
The two ends agree to this by a header, `tailcut-checksums`, so older releases work as before, without it. It costs eight bytes a frame and one pass over each body at each end.

**What is left.** Damage early in a long body may have it refused as `bad_input` before its end is read. A caller's own HTTP, and a backend's, have no place for a checksum: use TLS for the first, and loopback for the second.

**The test.** Both cases of `tests/test_damaged_frames.py` failed without the fix. `no_flipped_bit_of_a_frame_goes_unseen` in `crates/transport/src/relay.rs` tries every bit.

**The attack.** An independent check flipped 767 bits at random under binary, JSON, gzip and gRPC requests, and no answer was wrong or late. Both older releases worked at either end of an undamaged link.
