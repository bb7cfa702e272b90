"""Comparing systems on photos. Nothing here needs Envoy or Triton."""

import io
import json
import shlex
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

from benchmarks.peers.photo import prepare
from benchmarks.search import Search, Step
from test_bench import tailcut, workload
from test_photos import mirror

ROOT = Path(__file__).parent.parent
PHOTO = ROOT / "demo/photo.jpg"


def upload_to_a_peer(tmp_path, *peer_arguments, flags=()):
    for name in ["photos", "uploads"]:
        (tmp_path / name).mkdir()
    forms = [{}, {"progressive": True}, {"restart_marker_blocks": 7}, {"subsampling": 0}, {}]
    for number, form in enumerate(forms):
        patches = np.random.default_rng(number).integers(0, 256, (6, 8, 3), np.uint8)
        photo = Image.fromarray(patches).resize((512, 384)).convert("RGB" if number else "L")
        photo.save(tmp_path / f"photos/{number}.jpg", **form)
    peer = [sys.executable, ROOT / "tests/photo_peer.py", tmp_path / "uploads", *peer_arguments]
    result = tailcut(
        *["bench", workload(tmp_path, duration_s=1, deadline_ms=2000, median_ms=1), "--json"],
        *["--set=traffic.qps=[[0, 60]]", "--bundle", mirror(tmp_path / "bundle"), *flags],
        *["--photos", "--data", tmp_path / "photos", "--external", shlex.join(map(str, peer))],
    )
    assert result.stdout, result.stderr
    return json.loads(result.stdout), [it.read_bytes() for it in (tmp_path / "uploads").iterdir()]


def test_every_upload_is_new_even_when_reduced_and_cropped_and_a_peer_answers_it(tmp_path):
    summary, uploads = upload_to_a_peer(tmp_path)
    assert summary["violations"] == 0 and summary["exact"] > 0

    def middle(file):
        photo = Image.open(io.BytesIO(file))
        photo.draft(None, (64, 48))
        return np.int16(photo.crop((11, 3, 53, 45)))

    assert len({middle(file).tobytes() for file in uploads}) == len(uploads) > 30
    originals = {it.stat().st_size: it.read_bytes() for it in (tmp_path / "photos").iterdir()}
    assert {len(file) for file in uploads} == set(originals)
    for file in uploads:
        assert abs(middle(file) - middle(originals[len(file)])).max() <= 24


def test_a_peer_that_answers_with_another_photos_scores_is_caught(tmp_path):
    summary, uploads = upload_to_a_peer(tmp_path, "stale", flags=["--repeat-images"])
    assert len(set(uploads)) == 5
    assert summary["violations"] in {len(uploads) - uploads.count(file) for file in uploads}


@pytest.mark.parametrize(
    ("resize", "resize_to", "resized", "box"),
    [
        ("squeeze", [32, 32], (32, 32), (0, 0, 32, 32)),
        ("crop", [40, 40], (80, 40), (24, 4, 56, 36)),
        ("pad", [32, 32], (32, 16), (0, -8, 32, 24)),
    ],
)
def test_a_peer_follows_the_bundles_recipe(resize, resize_to, resized, box):
    photo, file = Image.open(PHOTO).convert("RGB").resize((200, 100)), io.BytesIO()
    photo.paste("red", (60, 20, 120, 50))
    photo.save(file, "PNG")
    recipe = {"resize_to": resize_to, "interpolation": "bicubic", "pad_colour": [0, 0, 0]}
    spec = {"datatype": "FP32", "shape": [3, 32, 32], "layout": "CHW", "channels": "bgr"}
    spec |= {"mean": [10, 20, 30], "std": [2], "resize": resize, "recipe": recipe}
    pixels = np.float32(photo.resize(resized, Image.Resampling.BICUBIC).crop(box))
    expected = ((pixels[..., ::-1] - [10, 20, 30]) / 2).transpose(2, 0, 1)[None]
    assert prepare(file.getvalue(), spec) == pytest.approx(expected, abs=0.5)


def test_the_mix_of_phone_sizes(tmp_path):
    for number in range(10):
        Image.new("RGB", (40, 30), "red").save(tmp_path / f"{number}.png")
    (tmp_path / "labels.txt").write_text("not a photo")
    script = [sys.executable, ROOT / "benchmarks/phone_photos.py", tmp_path, tmp_path / "mix"]
    subprocess.run(script, check=True)
    made = [Image.open(path) for path in (tmp_path / "mix").iterdir()]
    assert sorted(photo.size for photo in made) == [(1600, 1200)] * 9 + [(4032, 3024)]
    assert sum("progressive" in photo.info for photo in made) == 1
    assert "name a new folder" in subprocess.run(script, capture_output=True, text=True).stderr


def search(missed, ceiling=1000):
    """Runs of 40 s, in which queries are missed in pairs and by chance."""
    found, chance = Search(ceiling), np.random.default_rng(0)
    while rates := found.next_rates():
        for rate in rates:
            pairs = chance.binomial(rate // 2, missed(rate), 40).tolist()
            found.add(rate, [(round(rate), 2 * count) for count in pairs])
        assert sum(step.runs for step in found.steps.values()) < 100
    return found


@pytest.mark.parametrize("ceiling", [1000, 500])
def test_one_search_brackets_the_capacity_at_each_target_even_above_its_ceiling(ceiling):
    found = search(lambda rate: 0 if rate < 610 else 0.003 if rate < 830 else 0.2, ceiling)
    for target, capacity in [(0.0001, 610), (0.001, 610), (0.005, 830), (0.01, 830)]:
        low, high = found.bounds(target)
        assert capacity - 65 < low < capacity < high < capacity + 65


def test_a_target_that_no_rate_holds_is_reported_so():
    found = search(lambda rate: 0.003 if rate < 830 else 0.2)
    assert found.result(0.001, cores=10).startswith("none")
    assert found.result(0.005, cores=10).startswith("82.5 (not 8")


def test_a_short_run_with_no_misses_settles_only_the_looser_targets():
    found = Search(1000)
    found.add(500, [(500, 0)] * 10)
    assert found.bounds(0.005) == (500, 1000)
    assert found.bounds(0.001) == (0, 1000)
    found.add(500, [(500, 0)] * 10)
    assert found.bounds(0.001) == (500, 1000)


def test_misses_in_one_burst_settle_less_than_as_many_spread_out():
    spread, burst = Step(1, [(1000, 3)] * 20), Step(1, [(1000, 60)] + [(1000, 0)] * 19)
    assert 0.001 < spread.interval()[0] < spread.interval()[1] < 0.005
    assert burst.interval()[0] < 0.001 and burst.interval()[1] > 0.005
