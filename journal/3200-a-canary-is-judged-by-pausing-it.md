# 3200. A canary is judged by pausing it

## The problem

A canary that fills the servers or crashes backends harms the old version too, so comparing the two shows nothing. Release 0.5 guessed at the cause. It asked the old version each request that the canary had missed, compared their jobs' times, and worked out whether the canary had been in each lost backend more often than by chance. That was 1,059 lines and 22 of the journal's bugs. It still rolled back a sound version when all servers slowed down ([2641](bugs/2641-a-sound-canary-on-servers-that-slow-down.md)), and promoted one that crashed backends while it always had a job in them ([2620](bugs/2620-a-canary-outlived-its-crashes.md)).

## The design

Trouble takes the canary's traffic away, and we look whether it stops. [The manual](../docs/rollouts.md#how-a-canary-is-judged) has the rules, and `rollout/judge.rs` the numbers.

- **The direct comparison stays.** A canary at 10% that misses a tenth adds 1% to the fleet's misses, which a pause cannot see beside 2% of noise. The two versions side by side share the noise.
- **A frontend pauses at once, and the record follows.** A report and a step take up to 3 s, the store may be down, and a secured fleet's frontends may not write it.
- **A pause is one optional field, and no new phase.** Release 0.5 could not have read a new phase. It passes over the field, and drops it when it writes, which only starts the judging afresh. The shares that servers enforce do not change, so a frontend that is cut off loses no query to a pause.
- **Evidence goes by how soon the trouble comes back.** Trouble brings a pause, and a burst ends by itself, so "it stopped" is nearly always true. What chance seldom does is to bring the trouble back within `t` requests, and then keep it away for `P`. That happens about `t / P` of the time, whatever the rate of bursts. Each pause multiplies the odds by `P / 2t`, and by 20 at most. Two pauses need 100, and the bar grows with the cube of the rounds, or chance would condemn any canary that is held for days.
- **Losses count double,** since a sound fleet seldom has them. A pause waits until the backends are back, since one that is down cannot crash.
- **The alarm's threshold and a pause's length are random.** That defeats periodic load. It does not defeat a client that watches `model_version` and fills the servers only while it sees the canary. The cheap form of that, hopeless timeouts, is not counted once the old version has answered anything.

## Rates of wrong verdicts

`crates/fleet/tests/fleet/canaries.rs` runs the real counting and judging on simulated fleets, in ticks of 50 ms. [3200-old-judge.patch](3200-old-judge.patch) adds 0.5's real rules, with a *model* of its retrials and of who was in a lost backend. That model knows the true cause of a miss except after a slowdown at a share of 1, so it flatters 0.5's false rollbacks. We tuned the new judge on these same fleets, which flatters it.

```sh
cargo test --test fleet print_the_rates -- --ignored --nocapture
```

Fleets have 400 requests a second on two frontends, in runs of four that share their fate. *Noisy* misses 1%, and half for 0.1 s every second. *Short bursts* miss 90% for 0.3 s every 5 s, and *long* ones 60% for 3 s every 10 s. *Idle* has 4 requests a second, and 5 s outages every 30 s. *Many frontends* is 40, with short bursts. *Overloaded* swings between 30% and 60%, *all slow down* misses 85% after about 2 s, and the *outage* lasts 17 s. A canary that *fails* misses its own requests, and one that *starves* makes both versions miss.

Each cell is the percentage of wrong verdicts in 1,000 rollouts, **0.5's / the new judge's**, and the new judge's mean time. In the first column those are false rollbacks, and in the others false promotions.

A share of 10%, held for 10 s:

| | sound | always fails | fails 20% | starves 90% | starves 20% | crashes 1 in 25 | crashes 1 in 250 |
|---|--:|--:|--:|--:|--:|--:|--:|
| quiet | 0.0 / 0.0 (10 s) | 0.0 / 0.0 (1 s) | 0.0 / 0.0 (2 s) | 98.6 / 0.0 (12 s) | 100.0 / 0.0 (13 s) | 0.0 / 0.0 (35 s) | 95.0 / 32.3 (127 s) |
| noisy | 0.0 / 0.0 (27 s) | 0.0 / 0.0 (2 s) | 35.8 / 5.3 (13 s) | 99.1 / 0.0 (14 s) | 100.0 / 64.7 (76 s) | 0.0 / 0.0 (34 s) | 95.0 / 26.3 (161 s) |
| short bursts | 0.0 / 0.6 (24 s) | 0.0 / 0.0 (2 s) | 15.2 / 1.5 (6 s) | 99.3 / 0.0 (14 s) | 100.0 / 15.4 (36 s) | 0.0 / 0.0 (33 s) | 94.7 / 21.8 (122 s) |
| long bursts | 0.0 / 0.8 (22 s) | 0.0 / 0.0 (2 s) | 15.9 / 1.6 (5 s) | 98.8 / 0.6 (17 s) | 100.0 / 8.8 (29 s) | 0.0 / 0.0 (33 s) | 96.0 / 19.5 (105 s) |
| idle | 0.0 / 0.0 (12 s) | 100.0 / 99.9 (12 s) | 100.0 / 100.0 (12 s) | 100.0 / 99.7 (12 s) | 100.0 / 99.9 (12 s) | 100.0 / 99.7 (19 s) | 100.0 / 100.0 (12 s) |
| many frontends | 0.0 / 0.1 (24 s) | 0.0 / 0.0 (2 s) | 15.5 / 2.5 (7 s) | 99.3 / 0.0 (23 s) | 99.2 / 79.7 (75 s) | 0.0 / 0.0 (34 s) | 94.7 / 21.6 (128 s) |
| overloaded | 0.0 / 0.0 (41 s) | 28.0 / 0.0 (18 s) | 100.0 / 100.0 (42 s) | 96.3 / 69.9 (107 s) | 100.0 / 100.0 (48 s) | 0.0 / 0.0 (72 s) | 94.8 / 35.6 (269 s) |
| all slow down | 0.0 / 0.0 (40 s) | 23.0 / 0.0 (8 s) | 60.2 / 59.6 (24 s) | 84.2 / 99.7 (43 s) | 99.6 / 100.0 (39 s) | 0.0 / 0.0 (142 s) | 95.7 / 39.9 (349 s) |
| an outage at first | 0.0 / 0.0 (36 s) | 100.0 / 0.0 (19 s) | 100.0 / 40.0 (35 s) | 97.1 / 0.0 (36 s) | 100.0 / 0.0 (39 s) | 0.0 / 0.0 (40 s) | 95.9 / 18.6 (104 s) |
| a loss a minute | 0.0 / 0.2 (15 s) | 0.0 / 0.0 (1 s) | 0.0 / 0.0 (2 s) | 98.3 / 0.0 (12 s) | 100.0 / 0.0 (13 s) | 2.5 / 5.3 (38 s) | 94.2 / 62.5 (86 s) |
| a loss in 10 s | 0.0 / 1.3 (36 s) | 0.0 / 0.0 (1 s) | 0.0 / 0.0 (3 s) | 98.3 / 0.0 (13 s) | 100.0 / 0.0 (14 s) | 13.5 / 34.8 (48 s) | 95.8 / 90.0 (54 s) |

A share of 1:

| | sound | always fails | fails 20% | starves 90% | starves 20% | crashes 1 in 25 | crashes 1 in 250 |
|---|--:|--:|--:|--:|--:|--:|--:|
| quiet | 0.0 / 0.0 (10 s) | 0.0 / 0.0 (12 s) | 100.0 / 0.0 (12 s) | 0.0 / 0.0 (12 s) | 100.0 / 0.0 (12 s) | 100.0 / 0.0 (23 s) | 100.0 / 0.0 (36 s) |
| noisy | 0.0 / 0.0 (27 s) | 0.0 / 0.0 (12 s) | 100.0 / 42.4 (76 s) | 0.0 / 0.0 (12 s) | 100.0 / 42.3 (77 s) | 100.0 / 0.0 (23 s) | 100.0 / 0.0 (35 s) |
| short bursts | 0.0 / 0.5 (24 s) | 0.0 / 0.0 (12 s) | 100.0 / 9.7 (32 s) | 0.0 / 0.0 (12 s) | 99.5 / 10.5 (31 s) | 100.0 / 0.0 (23 s) | 100.0 / 0.0 (35 s) |
| long bursts | 0.0 / 0.8 (22 s) | 0.0 / 0.0 (15 s) | 100.0 / 6.6 (26 s) | 0.0 / 0.1 (14 s) | 94.7 / 6.7 (26 s) | 100.0 / 0.0 (23 s) | 100.0 / 0.0 (35 s) |
| idle | 0.0 / 0.0 (12 s) | 11.1 / 1.5 (40 s) | 100.0 / 99.7 (13 s) | 5.8 / 11.6 (43 s) | 99.3 / 99.8 (13 s) | 100.0 / 31.8 (124 s) | 100.0 / 99.7 (18 s) |
| many frontends | 0.0 / 0.0 (24 s) | 0.0 / 0.0 (14 s) | 100.0 / 75.3 (60 s) | 0.0 / 0.0 (22 s) | 99.5 / 74.6 (78 s) | 100.0 / 0.0 (23 s) | 100.0 / 0.0 (36 s) |
| overloaded | 0.0 / 0.0 (41 s) | 0.3 / 0.0 (64 s) | 100.0 / 100.0 (48 s) | 0.0 / 18.0 (62 s) | 62.8 / 100.0 (49 s) | 100.0 / 0.0 (22 s) | 100.0 / 0.0 (75 s) |
| all slow down | 81.0 / 0.0 (40 s) | 0.0 / 0.0 (113 s) | 8.7 / 99.9 (39 s) | 0.0 / 99.1 (42 s) | 9.7 / 99.9 (39 s) | 0.0 / 0.0 (24 s) | 12.8 / 0.0 (142 s) |
| an outage at first | 0.0 / 0.0 (36 s) | 100.0 / 0.0 (55 s) | 100.0 / 0.0 (38 s) | 0.0 / 0.0 (36 s) | 0.0 / 0.0 (38 s) | 100.0 / 0.0 (23 s) | 100.0 / 0.0 (40 s) |
| a loss a minute | 0.0 / 0.2 (15 s) | 0.0 / 0.0 (12 s) | 100.0 / 0.0 (13 s) | 0.0 / 0.0 (12 s) | 100.0 / 0.0 (13 s) | 100.0 / 0.3 (26 s) | 100.0 / 4.9 (39 s) |
| a loss in 10 s | 0.0 / 1.7 (36 s) | 0.0 / 0.0 (13 s) | 100.0 / 0.0 (14 s) | 0.0 / 0.0 (13 s) | 100.0 / 0.0 (14 s) | 100.0 / 3.4 (41 s) | 100.0 / 34.9 (49 s) |

Held at a half for an hour, 100 times each, a sound canary was rolled back in these fleets: noisy 1%, short bursts 1%, long bursts 8%, a loss a minute 1%, a loss in 10 s 5%. It never was in the others, nor by the model of 0.5.

**What it gains:** canaries that starve the old version at the default share, or crash backends at a large one, went from nearly always promoted to nearly never. The false rollback after a slowdown is gone.
**What it costs:** up to 1.7% of false rollbacks on bursty fleets, and 20 to 40 s for a rollout there in place of 10. A bad canary passes where most requests are missed anyway, which 0.5 caught at a share of 1 by condemning sound ones too. A crashing canary at 10% hides better among frequent losses. Neither judge sees anything in the four requests that an idle canary gets.

## What we tried

Sound and bad canaries' wrong verdicts, from runs of 100 to 1,000:

| Rule | What happened |
|---|---|
| Exactly two pauses, whatever their lengths | Not built. With a burst every 10 s, about 18% of sound canaries would go, by arithmetic. |
| One excuse covers all trouble | In an overload, 88% of canaries that crashed backends were promoted. Misses now excuse no losses. |
| A frontend stops a canary that is worse by its own counts | With 40 frontends, 66% of sound canaries went within an hour. We took this rule for the cause, and with it limited to a canary that misses everything, 1 to 4% did. |
| A pause in which the trouble goes on only subtracts a little evidence | 75% went within an hour of long bursts. The bar now grows with each round. |
| A later pause ends as soon as trouble shows | 29% within an hour. The canary was resumed in the very burst that had ended the pause, so its trouble "came straight back". With a fixed length and a cap on one pause's odds, 1%. |
| Pause until there is a verdict | The slowest of 500 sound rollouts on 40 frontends took 222 s. Now each pause must on average multiply the odds by e, and it took 99 s. At e^0.4 it took 119 s, and 43% of canaries that starve 20% passed there in place of 80%. At e^1.25 it was 83 s and 98%. |
| `t` is all the requests until the alarm | An independent check found that a canary which gave NaN on a tenth of its inputs had no verdict after 171 s and six pauses. `t` now ends where the misses began, and it went in 20 s. That raised the hour of long bursts to 17%, and the cube in place of a square brought it to 8%. |
| An excuse lasts through the promotion | The same check froze the servers for 17 s, and a canary that then missed nine in ten was promoted. There is now one more pause if the misses go on, which adds 15 s in an overload. |
| No verdict at a share of 1 without a pause | Frontends of 0.5 never pause, so a new command promoted a slow canary on them. Without a pause in its favour, one that missed most is now rolled back. |

## What is left

- Requests that *name* a canary go on in a pause, so a slow one whose own clients filled the servers was excused and promoted, where 0.5 rolled it back by its jobs' times. Now it goes if it has missed every other request, and its quickest named answer took longer than any of those allowed. One that answers some of them is still excused.
- While some frontends run 0.5, a pause is partial, and may excuse a canary that harms both versions.
- A held canary that has crashed its backends for good is paused, and is rolled back only once its promotion times out. One outage looks the same.
