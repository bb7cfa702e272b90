# 806. Once refusals were late, they stayed late

**How it showed.** The outside checker's flood of photos had about 7,500 refusals that were half a second late in some runs, and none in others.

**The cause.** After four deadlines of late refusals the gate left them an eighth of its rounds, until the overload ended. With so little they could never catch up. So one slow moment decided a whole run.

**The fix.** The gate tries again, for one deadline after a rest of 2 to 32, and goes on for as long as the backlog shrinks (`effort.rs`). It does not while the backlog is shrinking anyway. In a flood that is beyond it, the tries cost a few percent of the answers.

**The test.** The gate's `refusals_are_in_time_again_once_the_core_can_make_them_though_overload_goes_on` failed without the fix.

## What is beyond the CPU

| Scene | Owed | Least cost | Which takes | Late refusals now |
|---|---|--:|--:|--:|
| Overload | Up to 100,000 requests a second | [34 µs](561-refusals-at-sight.md) | 3.4 cores, of one | About 22,000 |
| Waking | 900 to 3,600 requests, half with 5 ms | 34 µs | 15 to 60 ms for the hasty half | 15,000 to 17,000, as before on the same machine |
| Photos | 8,000 a second | 100 µs, measured | 0.8 of a core | 0 in one run, 7,117 in another |

The flood of photos is at the very edge. The serving thread ran for 0.8 of the time and waited for most of the rest, since it shares two cores with the decoders. A slow spell of the machine puts it beyond reach, and we did not see the new tries bring a real run back.

## The drill's flood is no collapse

The drill `flood` has about ten of its 40,000 requests answered, which looks like [161](../161-overload.md)'s collapse. It had 14 on `8b21706`, 11 on `a4e8159` and 11 on `1dee20e`. Each request has 64 rows, all of which must be answered, and the fleet has 30 lanes.

**The attack.** We flooded a real frontend for a second from 5,000 connections, and then kept up 14,000 or 18,000 requests a second, twice each. At the lower rate its refusals were in time again within three seconds, but so were those of `1dee20e`. At the higher rate neither recovered in 4.5 s. The machine was very busy, so **the gain is still shown only in the gate's model.**
