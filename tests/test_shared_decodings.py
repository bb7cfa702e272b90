"""Models that share a photo are each judged alone."""

from PIL import Image

from clients import request
from fleets import DEMO_BUNDLE, wait_until
from test_pixels import saved
from test_recipes import saved_model, timm


def test_a_photo_that_is_too_large_for_one_model_is_answered_by_another(nodes, tmp_path):
    def result(models: str, photo: bytes) -> dict:
        body = request(fleet, f"/classify?timeout=50000000&models={models}", photo)[1]
        return body.get("results", {}).get(models.split(",")[0], body)

    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", saved_model(tmp_path / "colour", timm()), "--name=colour")
    nodes.server(lanes=2).ready()
    fleet = nodes.frontend(flags=["--max-heif-mb=64"])
    small, large = (saved("PNG", Image.new("RGB", it, "teal")) for it in [(60, 40), (6000, 4000)])
    wait_until(lambda: all("kind" in result(it, small) for it in ("colour", "fashion")), "both")
    assert result("colour", large)["kind"] == "exact"
    beside = result("colour,fashion", large)
    assert beside.get("kind") == "exact", beside
