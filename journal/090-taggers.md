# Taggers

*This entry's `benchmarks/taggers.py` is in commit `bdabc1f`.*

## The problem

`train` knew two forms: an output that adds up to 1, and everything else, which it called logits. We put a
sigmoid on the demo's model and ran release 0.1. `/classify` gave 0.218 for a tag whose exact probability was
0.999. Under a freeze, the two reconstructions ran from -2.9 to -1.4, at confidence 0.93 and 0.999.
`train` had reported 87% agreement, because the largest score was still the same one. So the measure was
wrong as well as the arithmetic, and the live check, which used the same measure, would never have caught it.

## One owner

Softmax and "the top class" were written out in the decoder, the confidence, the live check, `eval`, the checker,
`/classify` and the trainer. Now `scores.rs` and its twin `forms.py` own all that differs by form, and
`twins.json` holds them to the same numbers in all four.

A sigmoid shows in the graph. A tagger's logits do not, and neither does a linear embedding. Asking for
a flag every time would be safest, but most models are classifiers, and they would all pay for it. So we ask when
[something hints otherwise](../docs/outputs.md#forms), and else say what was assumed.

## What it means to agree

`benchmarks/taggers.py` makes two taggers of EfficientNet-Lite0, since we had no trained one. `themes` has 16
overlapping tags and `objects` 1,000. Both give a photo 1.6 tags on average. These trials use the float
model on a centre crop as the estimate, with no decoder: fitted on 384 training photos, measured on the next 1,016, one run.

| crop of 176 | the same set | Jaccard | each tag alone |
|---|--:|--:|--:|
| `themes` | 95.5% | 96.4% | 99.7% |
| `objects` | 60.9% | 75.4% | 99.94% |
| `objects`, with far too many tags (see below) | 26.7% | 57.0% | 99.84% |

Counting each tag alone cannot tell a broken estimate from a good one. Jaccard can, but it is not the chance of
anything, and `min_confidence` needs a chance. **Two answers agree if their sets are the same.** It is strict: a tagger
with many tags near its threshold may fall below the floor, and then serves exact answers only.

For confidence we tried the distance of the tag nearest the threshold, and the product over all tags of the likelier
side's probability. As area under the ROC curve, for telling the answers that agree from those that do not:

| | `themes`, 208 | `themes`, 176 | `objects`, 208 | `objects`, 176 |
|---|--:|--:|--:|--:|
| **Nearest tag** | 0.979 | 0.963 | 0.823 | 0.752 |
| Product | 0.965 | 0.971 | 0.772 | 0.794 |

Neither wins. The nearest tag keeps its scale whatever the number of tags and the threshold, so we took it.

## What we guessed wrong

We thought that the right decoder and loss would be enough. The first bundle of `objects` made from the model's own weights
agreed **0.2%** of the time in full groups. A network's logits grow when it sees a smaller map. A classifier does not
care, and one temperature mends its probabilities. A tagger's answer goes by their level.

| `objects`, crop of 176 | the same set |
|---|--:|
| As it comes | 26.7% |
| A temperature | 26.7% |
| **A temperature and one shift** | 60.9% |
| A temperature and a shift for each tag | 60.4% |

The trainer now adds one shift for each size, such that the estimate has as many tags as the model gives.

## Through the whole path

`tailcut train --steps 0` (no fine-tuning) on 4,000 photos, and `tailcut eval` on 2,000 others, at k = 4. The machine was busy, so the
search, which goes by measured times, chose differently from run to run. The trainer's calibration changed between the
two series, and the second was cut short. [Raw rows](data/090-taggers.jsonl).

| | seed | full groups | a group of one | calibration error |
|---|--:|--:|--:|--:|
| `objects` | 11 | 60.2% | 86.2% | 0.056 (isotonic) |
| `objects` | 12 | 59.9% | 87.1% | 0.062 (isotonic) |
| `objects` | 13 | 60.7% | 86.7% | 0.047 (isotonic) |
| `objects` | 21 | 61.2% | 87.2% | 0.034 (logistic) |
| `themes` | 11 | 81.2% | 100.0% | 0.027 (isotonic) |
| `themes` | 12 | 83.8% | 94.9% | 0.037 (isotonic) |
| `themes` | 13 | 85.4% | 94.4% | 0.034 (isotonic) |
| `themes` | 21 | 86.2% | 100.0% | 0.030 (logistic) |
| `themes` | 22 | 87.4% | 100.0% | 0.031 (logistic) |

`themes` is worth serving. `objects` lies at the floor, and with 58% held out in each of the first three runs it would serve exact answers only.
The aim for calibration error is 0.03, and most of these runs miss it. Fine-tuning a tagger of photos has not been measured.
