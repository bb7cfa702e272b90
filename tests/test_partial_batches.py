"""What one row of a batch may do to the others, and which rows count as photos."""

import base64

import numpy as np
import pytest
from PIL import Image

from clients import INFER, TRANSPORTS, Triton, request
from test_albums import PHOTOS
from test_mirrored_photos import photo_of
from test_pixels import saved


def infer(fleet, files: list[bytes], **parameters) -> tuple[int, dict]:
    data = [base64.b64encode(file).decode() for file in files]
    inputs = [{"name": "image", "datatype": "BYTES", "shape": [len(data)], "data": data}]
    parameters |= {"timeout": 30_000_000, "exact_only": True}
    return request(fleet, INFER, {"inputs": inputs, "parameters": parameters})


def test_allow_partial_spares_a_batch_whose_other_files_are_bad(fleet, images):
    travels = saved("JPEG", Image.fromarray(images[0, 0]))
    sound = [PHOTOS[0], travels, photo_of(images[1])]
    bad = [b"no photo", PHOTOS[1][:-200], travels[:-40] + travels[-2:]]
    files = [it for pair in zip(bad, sound, strict=True) for it in pair]
    assert infer(fleet, files)[0] == infer(fleet, bad, allow_partial=True)[0] == 400

    status, body = infer(fleet, files, allow_partial=True)
    assert status == 200 and body["parameters"]["row_reasons"] == ",".join(["bad_input,"] * 3)
    scores = np.array(body["outputs"][0]["data"], float).reshape(6, -1)
    assert np.isnan(scores[::2]).all()
    assert scores[1::2].flatten().tolist() == infer(fleet, sound)[1]["outputs"][0]["data"]


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_tensor_that_begins_as_a_photos_file_does_is_a_tensor(fleet, images, oracle, transport):
    batch = images[:3].copy()
    for row, kind in zip(batch, ["JPEG", "GIF", "PNG"], strict=True):
        start = saved(kind, Image.fromarray(row[0]))[: row.size]
        row.flat[: len(start)] = list(start)
    with Triton(fleet, transport) as triton:
        oracle.check_exact(batch, triton.infer(batch, parameters={"exact_only": True}).scores)
