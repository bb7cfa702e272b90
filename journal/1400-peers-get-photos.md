# 1400. Peers get photos, and every photo is new

The comparison with Envoy gave it tensors and tailcut JPEGs, left out Triton, and sent the same few hundred files again and again.

**New photos.** A load generator cannot encode a JPEG for each query.

| Option | Outcome |
|---|---|
| A comment segment with the id | New bytes and the same pixels, so the rows that servers see repeat. Not built. |
| The id in the quantisation table | At an eighth of the size little but the DC step counts, and a step of 1 cannot change by less than 100%. Not built. |
| The id in the last bits of DC differences | Kept. The file is parsed once, and a query then costs 24 writes of one byte. |

The test found two mistakes in the last. Bits anywhere in the middle rows left 12 of 122 uploads the same as another after a crop, because a restart marker
ends a flip's effect. They now lie in the middle columns too. And setting the bits to the id moved a smooth picture by 28 levels. They are now flipped,
upwards and downwards by turns. The price is that the checker decodes and runs every query, as it does for tensors.

**Checking a peer.** Pillow's pixels are not ours, so a peer's scores cannot be held to 1e-4. They must be under half as far from ours as the nearest constant answer is.
That catches another photo's scores. It raised no alarm on over 1,000 answers from EfficientNet-Lite2, in floats and int8, and ResNet-50 in int8.
A model that gives probabilities may cross it on a photo between two classes.

**Triton.** PyPI's build has only the Python backend, which cannot set a response's parameters, and its versions are numbers. So the checker takes any version and a missing `kind`
from another system, and Envoy adds a `reason` to Triton's refusals. A freeze stops Triton's lanes too, which are processes.

**Capacity.** Dividing by CPU time would not charge a system for the idle cores that it needs to hold a tail. So all get the same cores, and the rate is divided by those.
