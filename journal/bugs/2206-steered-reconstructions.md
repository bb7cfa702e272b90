# 2206. One hostile image steered its group's reconstructions

**Found by** the measurements of [054](../054-hostile-neighbours.md). With the default code, 17% to 23% of its victims were wrongly given the attacker's class.

**Cause.** The image looks like one class to the model and like another to the parity model. The decoder takes away the first, and the second is left over in a place that the victim shares.

**What shows it.** A classifier's probabilities add up to 1. So what is left over there is missing from the attacker's other places, whose true values we know. The code has more places than the victim has classes, and the decoder had ignored the rest.

**Options,** on the demo, in a NumPy copy of the decoder with four searched images:

| Rule | Wrongly served the class | Honest ones withheld | The same, for EfficientNet-Lite2's two sizes of four |
|---|--:|--:|--:|
| None | 13-27% | 0 | 0 |
| Trust that sibling's places less | about half as many | 0 | 0 |
| Withhold if all that the sibling misplaced is over a half, and over the lead | 1-4% | 0.4% | 10%, 46% |
| **The same, less what turns up in its own other places** | 0-4% | 0.5% | 0 of 248, 4.8% |
| ... with 0.3 in place of a half | 0-4% | 0.9% | 3.2%, 14% |

Trusting less would also change what stored bundles rebuild.

**Tests.** `crates/runtime/tests/steering.rs` runs the search against the real decoder, also with an attacker who evades the rule. `a_reconstruction_that_a_neighbour_has_steered_gives_way_to_another_job` is the frontend's side.

**Cost.** Those honest reconstructions need their exact output, or are refused. The simulator does not model that. A decoding takes the siblings' softmax twice. Groups of one are not touched.

**Left.** 1% to 4% are still steered, where chance gives 0 to 2%, and that has an expected failure. An attacker can have a third of its group's reconstructions withheld. A tagger's probabilities have no fixed sum, so nothing shows a tag that was added.
