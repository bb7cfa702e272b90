# 7414. Refusals that stay

Each of these turns away something sound. In each, the same bytes also stand for something that we would get wrong, so no rule can take one and not the other.

| What is refused | What looks just the same | The way through |
|---|---|---|
| Scores for a bare model's logits | A tagger of the same shape. Adding one number to all of a classifier's logits changes nothing, and to a tagger's changes every tag, so the weights do not say which was meant. A softmax would give a tagger's two sure tags 0.5 each, marked exact. | `--form logits` |
| A JSON map from 0 whose keys are sorted as text, with over ten classes | A map from a data set's folders `0`, `1`, `10`, `2`, in which the file's order is the model's. `json.dump` with `sort_keys` writes the same bytes for both. | The key `id2label`, or a list |
| `Boeing 747 400` on most lines | A table of names, counts and ids, with spaces between. | `--labels-column line` |
| `hf://NAME` while the hub is down | A cached commit that the hub has since replaced, which would be served under the new one's name. | A pinned commit, or `HF_HUB_OFFLINE=1` |
| A parity model, if one of under 100 classes wins on no photo | A moderation model whose rare class is in none of the photos. Its parity model could lose that class and pass every check. | Photos of that class |
| Irregular bytes before a JPEG's end marker | [A photo whose end was replaced](bugs/7409-sound-photos-were-refused.md). | `jpegtran` |

For the class that never wins we weighed two other ways. Noise or gradients can make it win, but such inputs say nothing of its real photos. Withholding only the reconstructions that name it guards the wrong side, since the harm is in those that fail to.

These break no promise, and stay as limits:

| Limit | Why |
|---|---|
| `tune` goes by the mean agreement | It prints the interval and warns. To go by its lower end, 50 photos could never show 97%. |
| `tag` waits out `--give-up-s` for a last object that keeps failing | With no other request under way, that is what an outage looks like. It loses nothing, and exits with 1. |
| A turned HEIC's colour edges differ from pillow-heif's | The format leaves open how colours are enlarged, and to change it would give stored versions two answers. |
| `train` searches for sizes again when resumed | It costs time only. |
