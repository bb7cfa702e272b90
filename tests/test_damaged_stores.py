"""One bit of a stored value flips, and leaves it valid JSON."""

import json

import pytest

from fleets import DEMO_BUNDLE, SECOND, wait_until
from relays import Meddler
from test_upgrade import OLDEST, RELEASE_0_4
from test_withdrawals import answer, copy_of
from wrong_servers import ask, ask_until, fences, kill, start, start_sound, status


def flip_after(path, text: bytes) -> bytes:
    """Flips a bit of the byte that follows `text`, and returns what the file held."""
    sound = path.read_bytes()
    damaged = bytearray(sound)
    damaged[sound.index(text) + len(text)] ^= 1
    with path.open("r+b") as file:
        file.write(damaged)
    return sound


def test_a_damaged_record_brings_back_no_version(nodes, images, tmp_path):
    for bundle in [SECOND, copy_of(DEMO_BUNDLE, tmp_path / "third", version="3")]:
        nodes.run("deploy", bundle)
    (server := nodes.server()).ready()
    fleet = nodes.frontend()
    flip_after(nodes.folder / "store/models/fashion", b'"current":"')
    assert "`fashion` is damaged" in nodes.run("status").stdout
    wait_until(lambda: "is damaged" in server.log.read_text(), "the server to read it")
    assert answer(fleet, images[:1]) == "2"

    nodes.run("undeploy", "fashion", "--force")
    nodes.run("deploy", DEMO_BUNDLE)
    wait_until(lambda: answer(fleet, images[:1]) == "1", "the repair")


def test_a_running_frontend_mends_a_damaged_list_of_fences_and_no_new_one_starts_on_it(nodes):
    nodes.run("deploy", DEMO_BUNDLE)
    start(nodes, "bad", Meddler(by=99))
    start_sound(nodes, 4)
    first = nodes.frontend()
    ask_until(lambda: fences(nodes), "a fence", first)
    flip_after(path := nodes.folder / "store/suspects/fences", b'"machine":"')
    assert "wrong" not in ask(first, times=10)
    wait_until(lambda: list(fences(nodes)) == ["bad"], "the running frontend to write it again")
    kill(first)
    sound = flip_after(path, b'"machine":"')
    assert "list of fences is damaged" in nodes.run("status").stdout

    late = nodes.start("frontend", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", "--name=late")
    wait_until(lambda: "list of fences is damaged" in late.log.read_text(), "its complaint")
    # A server that starts later has time to join.
    start(nodes, "new")
    assert all(it["joining"] for it in status(nodes)["nodes"] if it["name"] == "late")
    path.write_bytes(sound)
    late.ready()


@pytest.mark.parametrize("key, place", [("models", b'"rank":'), ("recalls", b'"order":1')])
def test_no_order_writes_over_damaged_metadata(nodes, key, place):
    nodes.run("deploy", DEMO_BUNDLE)
    flip_after(path := nodes.folder / "store/lasting" / key, place)
    assert f"`lasting/{key}` is damaged" in nodes.run("status").stdout
    assert f"`lasting/{key}` is damaged" in nodes.run("deploy", SECOND, check=False).stderr
    path.unlink()
    nodes.run("deploy", SECOND)


@pytest.mark.parametrize("writer", [RELEASE_0_4, OLDEST], ids=["0.4", "0.3"])
def test_an_earlier_releases_record_gains_its_checksum_with_no_order(
    nodes, images, tmp_path, writer
):
    for bundle in [SECOND, copy_of(DEMO_BUNDLE, tmp_path / "third", version="3")]:
        nodes.run("deploy", bundle, program=writer)
    record = nodes.folder / "store/models/fashion"
    before = json.loads(record.read_text())
    (server := nodes.server()).ready()
    fleet = nodes.frontend()
    wait_until(lambda: "checksum" in json.loads(record.read_text()), "its checksum")
    assert json.loads(record.read_text()).items() > before.items()
    assert "fashion" in nodes.run("status", program=writer).stdout

    flip_after(record, b'"current":"')
    wait_until(lambda: "is damaged" in server.log.read_text(), "the server to read it")
    assert answer(fleet, images[:1]) == "2"
