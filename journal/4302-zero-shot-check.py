"""Compares a fleet's zero-shot answers with those of the pipeline in transformers.

Usage: 4302-zero-shot-check.py MODEL LABELS PHOTOS COUNT FRONTEND
"""

import sys
from pathlib import Path

import transformers

from tailcut.client import Client

model, labels_file, folder, count, frontend = sys.argv[1:]
labels = Path(labels_file).read_text().splitlines()
photos = sorted(x for x in Path(folder).rglob("*") if x.is_file())
photos = photos[:: len(photos) // int(count)][: int(count)]
network = transformers.AutoModel.from_pretrained(model)
processor = transformers.AutoProcessor.from_pretrained(model)
texts = [f"This is a photo of {label}." for label in labels]
tokens = processor(text=texts, padding="max_length", return_tensors="pt")

# The pipeline would read every label again for each photo.
features = network.get_text_features(**tokens).pooler_output.detach()
features /= features.norm(dim=1, keepdim=True)
same_top, same_tags, tagged, worst = 0, 0, 0, 0.0
with Client(frontend, model.rpartition("/")[2], deadline=60) as client:
    for photo in photos:
        image = transformers.image_utils.load_image(str(photo))
        own = network.get_image_features(**processor(images=image, return_tensors="pt"))
        [row] = own.pooler_output.detach()
        logits = features @ (row / row.norm()) * network.logit_scale.exp() + network.logit_bias
        scores = dict(zip(labels, logits.sigmoid().tolist(), strict=True))
        answer = client.classify(photo)
        same_top += answer.labels[0] == max(labels, key=scores.__getitem__)
        same_tags += set(answer.tags or []) == {x for x in labels if scores[x] >= 0.5}
        tagged += bool(answer.tags)
        assert answer.scores is not None
        worst = max(worst, abs(answer.scores[0] - scores[answer.labels[0]]))
print(f"of {len(photos)}: {same_top} top labels, {same_tags} sets of tags, {tagged} have a tag")
print(f"a score is off by {worst:.5f} at most")
