"""Tokens, keys and settings mean the same after Windows has saved them."""

from contextlib import ExitStack

import pytest

from clients import INFER, json_request, request
from fleets import DEMO_BUNDLE
from secured import Secured
from test_strangers import ANN, BO

ENCODINGS = ["utf-8-sig", "utf-16"]


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("comment", ["", "# Who may ask.\n"])
def test_a_mark_renames_no_tenant(nodes, tmp_path, images, encoding, comment):
    # The second mark is that of a file that was appended.
    text = f"{comment}ann {ANN}\n\ufeffbo {BO}\n"
    (tmp_path / "tokens").write_text(text, encoding, newline="\r\n")
    settings = f'tokens = "{tmp_path}/tokens"\ntenant-share = ["ann=0.5", "bo=0.5"]\n'
    (tmp_path / "settings.toml").write_text(settings, encoding, newline="\r\n")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(flags=[f"--config={tmp_path}/settings.toml"])
    for token in [ANN, BO]:
        shown = {"authorization": f"Bearer {token}"}
        assert request(fleet, INFER, json_request(images[:1]), shown)[0] == 200


def test_a_mark_spoils_no_certificate_or_key(tmp_path, images, oracle):
    with ExitStack() as stack:
        secured = Secured(tmp_path, stack)
        for folder, encoding in zip(["frontend", "edge"], ENCODINGS, strict=True):
            for file in (tmp_path / folder).iterdir():
                file.write_text(file.read_text(), encoding, newline="\r\n")
        frontend, token = secured.start_frontend("--policy=plain"), secured.tokens["photos"]
        result = secured.infer("grpc", images[:1], token, frontend)
        oracle.check_exact(images[:1], result.as_numpy("scores"))


def test_settings_in_another_encoding_are_refused_and_not_misread(nodes, tmp_path):
    (tmp_path / "settings.toml").write_text(f'cache = "{tmp_path}/café"\n', "latin-1")
    result = nodes.run("status", f"--config={tmp_path}/settings.toml", check=False)
    assert result.returncode and "not UTF-8" in result.stderr and "settings.toml" in result.stderr
