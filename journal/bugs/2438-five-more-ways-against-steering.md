# 2438. Five more ways against steering

[2206](2206-steered-reconstructions.md) left up to 4% of a hostile image's victims steered. We built each of these into the real decoder or the test's encoder, and ran `crates/runtime/tests/steering.rs`, whose attacker searched with the defence in place. The figures are the worst of its four classes and two attackers.

| Defence | Wrongly served the attacker's class | Honest ones withheld |
|---|--:|--:|
| As it is | 4.2% | 0.5% |
| Shift each member by a secret pixel | 4.0% | 0.9% |
| Mirror a secret half of them | 4.2% | 0.6% |
| Add secret noise of 24 levels | 2.8%, and 2.5% with no attacker | 2.0% |
| Withhold for any misplaced share over the lead | 4.1% | 1.4% |
| Count all that a sibling has in the victim's places as misplaced | 2.1% | 15% |

None was kept. The search finds images that survive the secrets, and noise harms as many honest reconstructions as it saves.

The last row shows what remains. If the attacker's true class shares a place with the victim's, the victim's probability fills the hole, and the parity output is that of an honest group with another victim. No decoder can tell the two apart, so it can only withhold both. That refuses one late honest query in seven, always, to spare two in a hundred under attack. A tagger's sums show no hole at all.
