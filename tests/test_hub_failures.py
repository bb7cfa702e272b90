"""A hub that fails never has cached weights taken for its latest. The hub is a mock on loopback."""

import hashlib
import http.server
import json
import threading

import pytest
from huggingface_hub import constants

from tailcut.export import CannotExport
from tailcut.export.cache import exported
from tailcut.export.hub import download

OLD, NEW = "a" * 40, "b" * 40
FILES = ["model.safetensors", "config.json", "processor_config.json"]
SILENCE, CUT_OFF = "silence", "cut off"


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        hub, path = self.server, self.path.split("?")[0]
        commit = next((it for it in (OLD, NEW) if it in path), hub.head)
        status = hub.fault if hub.fails_at in path else 200
        if status in (SILENCE, CUT_OFF):
            hub.ended.wait(None if status == SILENCE else 0)
            return
        listing = {"id": "a/b", "sha": commit, "siblings": [{"rfilename": it} for it in FILES]}
        body = (path if "/resolve/" in path else json.dumps(listing)).encode()
        self.send_response(status)
        self.send_header("content-length", len(body))
        self.send_header("etag", hashlib.sha1(body).hexdigest())
        self.send_header("x-repo-commit", commit)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET


@pytest.fixture
def hub(tmp_path, monkeypatch):
    """Its head has moved on since the cache got the old commit."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as hub:
        hub.head, hub.fault, hub.fails_at, hub.ended = OLD, 200, "", threading.Event()
        threading.Thread(target=hub.serve_forever, args=[0.01], daemon=True).start()
        url = f"http://127.0.0.1:{hub.server_port}"
        template = url + "/{repo_id}/resolve/{revision}/{filename}"
        monkeypatch.setattr("huggingface_hub.hf_api.api.endpoint", url)
        monkeypatch.setattr(constants, "ENDPOINT", url)
        monkeypatch.setattr(constants, "HUGGINGFACE_CO_URL_TEMPLATE", template)
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
        monkeypatch.setattr(constants, "HF_HUB_OFFLINE", False)
        monkeypatch.setattr(constants, "HF_HUB_DISABLE_IMPLICIT_TOKEN", True)
        assert download("hf://a/b").name == OLD
        hub.head = NEW
        yield hub
        hub.ended.set()
        hub.shutdown()


@pytest.mark.parametrize("fault", [401, 403, 404, 429, 500, 503, CUT_OFF, SILENCE])
def test_a_hub_that_cannot_name_the_commit_stops_the_command(hub, monkeypatch, capsys, fault):
    hub.fault = fault
    with monkeypatch.context() as patch:
        if fault == SILENCE:
            patch.setattr(constants, "HF_HUB_ETAG_TIMEOUT", 0.1)
        for address in "hf://a/b", "hf://a/b@main", f"hf://a/b@{NEW}":
            with pytest.raises(CannotExport, match="HF_HUB_OFFLINE"):
                download(address)
        assert download(f"hf://a/b@{OLD}").name == OLD
    hub.fault = 200
    assert download("hf://a/b").name == NEW
    assert f"commit {NEW}" in capsys.readouterr().out


@pytest.mark.parametrize("file", FILES)
def test_a_download_that_breaks_off_is_never_taken_for_a_model(hub, monkeypatch, capsys, file):
    hub.fault, hub.fails_at = 403, f"/{file}"
    with pytest.raises(CannotExport, match="403"):
        download("hf://a/b")

    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    capsys.readouterr()
    assert download("hf://a/b").name == OLD
    assert f"commit {OLD} of a/b, from the cache" in capsys.readouterr().out
    with pytest.raises(CannotExport, match=r"cannot be downloaded|has no model\.safetensors"):
        exported(download(f"hf://a/b@{NEW}"))


def test_offline_mode_takes_the_commit_that_was_last_downloaded(hub, monkeypatch):
    download("hf://a/b")
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    assert NEW in (download("hf://a/b") / "model.safetensors").read_text()


def test_weights_that_change_during_an_export_are_not_cached_as_the_old_ones(tmp_path, monkeypatch):
    for name in FILES:
        (tmp_path / name).write_text("old")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    overwrite = (tmp_path / "model.safetensors").write_text
    monkeypatch.setattr("tailcut.export.libraries.export", lambda *_: overwrite("new"))
    with pytest.raises(CannotExport, match="changed while"):
        exported(tmp_path)
    assert not list(tmp_path.glob("cache/tailcut/exports/*"))
