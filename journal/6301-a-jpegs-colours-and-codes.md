# 6301. A JPEG's colours and codes

**The problem.** Decoding is a quarter of Lite0's lane ([6300](6300-where-a-photos-cpu-goes.md)). A profile of its instructions showed three places where the compiler had not done what the source meant. We changed them together, so each gain is read from profiles.

| µs for a photo of 79 kB | Before | After | Cause |
|---|--:|--:|---|
| Colours | 82 | 45 | Lines were padded to whole vectors, but the compiler left the last vector of each to a loop over single samples. Each block now has a loop of its own, and pixels stay in their lanes. |
| Clearing, in the transform | 8 | 0 | Its 4 kB of room were cleared at every call. |
| Finding a long code | About 17 | Not timed apart | Sixteen comparisons were taken out of their mask one by one. |

| Decoding's time over that before, in turns | |
|---|--:|
| 640 pixels or less, which we tuned on | 0.92, and 0.95 with AVX2 only |
| ImageNet's own files, two sets | 0.97, 0.95, and 0.98 with AVX2 only |
| 160 pixels; 1,600 pixels | 0.91; 0.91 |
| Colours halved only across; progressive | 0.90; 0.93 |

All but the first figure of the first two rows are with the model's changes too, which leave the decoder's caches warmer by up to 0.025. Every row of pixels was the same as before, for about 900 files.

**What is left.** The codes are half of the time, and most of their samples wait for the last lookup.

| Weighed and not built | Why not |
|---|---|
| Loads that go before the stores | We guessed that the host makes each load wait for earlier stores' addresses. A small loop showed that it does not. |
| Four places of the stream at once | Each must guess where a block begins, and all blocks must be stored. By arithmetic it saves 130 µs on a core of its own, and little on a shared one. |
| Keeping the usual tables from one photo to the next | It saves 28 µs, but no seal would vouch for them. |
