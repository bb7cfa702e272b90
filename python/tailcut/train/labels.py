"""Whether the data's folders name the model's classes, in their alphabetical order."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from .images import Images
from .model import Model

TRIES = (9, 60)
"""A folder is judged by a few of its photos, and by more if those leave a doubt."""
BEYOND_DOUBT = 0.75


def first_misnamed(model: Model, images: Images, threads: int) -> str | None:
    """A folder most of whose photos the model does not give the class at that folder's place.

    Each folder is judged alone, since a few that are out of order hardly move the overall share.
    """
    order = np.random.default_rng(0).permutation(len(images))

    def is_borne_out(place: int) -> bool:
        photos = order[images.labels[order] == place]
        for count in TRIES:
            pixels, _ = images.read(photos[:count])
            share = (model.run(pixels).argmax(1) == place).mean() if len(pixels) else 0
            if share > BEYOND_DOUBT:
                break
        return share > 0.5

    with ThreadPoolExecutor(threads) as pool:
        verdicts = pool.map(is_borne_out, range(len(images.class_names)))
        for name, fits in zip(images.class_names, verdicts, strict=True):
            if not fits:
                pool.shutdown(cancel_futures=True)
                return name
    return None
