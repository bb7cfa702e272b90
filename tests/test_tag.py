"""`tailcut tag` leaves exactly one line for each file, whatever stops it on the way."""

import json
import os
import signal
from collections import Counter
from pathlib import Path

import pytest
from PIL import Image

from clients import request
from fleets import DEMO_BUNDLE, copy_of, free_ports, frozen, wait_until

TOKEN = "a-token-of-some-length"


@pytest.fixture
def folder(tmp_path, images) -> Path:
    for number in range(300):
        (album := tmp_path / "photos" / f"album {number % 7}").mkdir(parents=True, exist_ok=True)
        Image.fromarray(images[number % len(images), 0]).save(album / f"{number}.png")
    return tmp_path / "photos"


def tag(fleet, folder: Path, *flags: str) -> list[str]:
    return ["tag", folder, f"--frontends={fleet.http}", f"--out={folder.parent}/tags.jsonl", *flags]


def lines_in(out: Path) -> dict[str, dict]:
    lines = [json.loads(line) for line in out.read_text("utf-8-sig").splitlines() if line]
    assert max(Counter(line["path"] for line in lines).values()) == 1
    return {line.pop("path"): line for line in lines}


def test_each_file_gets_its_answer_or_the_reason_why_not(fleet, nodes, folder):
    photo = (folder / "album 0/0.png").read_bytes()
    (folder / "cut.png").write_bytes(photo[:-30])
    (folder / "empty.jpg").touch()
    (folder / 'é "\n.png').write_bytes(photo)
    (folder / os.fsdecode(b"\xff.png")).write_bytes(photo)
    (folder / "circle").symlink_to(".")
    os.mkfifo(folder / "pipe")
    with open(folder / "film.mp4", "wb") as film:
        film.write(b"\0\0\0\x18ftypmp42\0\0\0\0mp42isom")
        film.truncate(1 << 33)
    command = [
        "tag",
        folder,
        f"--frontends={fleet.http}",
        "--top=2",
        "--out",
        out := folder / "t.jsonl",
    ]
    assert "tagged 302 files" in nodes.run(*command).stderr

    lines = lines_in(out)
    assert {path: line["reason"] for path, line in lines.items() if "error" in line} == {
        **dict.fromkeys(["cut.png", "empty.jpg"], "bad_input"),
        **dict.fromkeys(["circle", "pipe"], "unreadable"),
        "film.mp4": "too_large",
    }
    assert bytes(lines.pop("\ufffd.png")["path_bytes"]) == b"\xff.png" and len(lines) == 306
    for path in ['é "\n.png', *(f"album 3/{number}.png" for number in range(3, 300, 7))]:
        _, expected = request(fleet, "/classify?top=2", (folder / path).read_bytes())
        assert lines[path]["classes"] == expected["classes"] and lines[path]["kind"] == "exact"

    before = out.read_bytes()
    assert "tagged 0 files" in nodes.run(*command).stderr and out.read_bytes() == before


def test_it_carries_on_after_kills_of_itself_and_of_a_frontend(nodes, folder, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / "other", model="other"))
    server = nodes.server("--inject-median-ms=10", lanes=2)
    server.ready()
    first, second, out = nodes.frontend(), nodes.frontend(), tmp_path / "tags.jsonl"
    command = tag(
        first, folder, f"--frontends={second.http}", "--models=fashion,other", "--concurrency=8"
    )

    def count() -> int:
        return out.read_bytes().count(b"\n") if out.exists() else 0

    run = nodes.start(*command)
    wait_until(count, "the first line")
    with frozen(server.process.pid):
        assert "another `tailcut tag`" in nodes.run(*command, check=False).stderr
        run.process.kill()
        run.process.wait()
    done = count()
    with open(out, "ab") as file:
        file.write(b'{"path":"album 1/1.png","resu')

    run = nodes.start(*command)
    wait_until(lambda: count() > done, "more lines")
    os.kill(first.pids("frontends")[0], signal.SIGKILL)
    assert run.process.wait(120) == 0, run.log.read_text()
    lines = lines_in(out)
    assert set(lines) == {str(path.relative_to(folder)) for path in folder.rglob("*.png")}
    for line in lines.values():
        assert [(it["model_name"], it["kind"]) for it in line["results"].values()] == [
            ("fashion", "exact"),
            ("other", "exact"),
        ]


def test_an_output_that_was_edited_is_taken_up_and_any_other_file_is_left_alone(
    fleet, nodes, folder
):
    nodes.run(*tag(fleet, folder))
    whole = lines_in(out := folder.parent / "tags.jsonl")
    kept = out.read_text().splitlines()[:9]
    for content in ["\ufeff" + "\r\n\r\n".join(kept), "\n".join([*kept, '{"pa\0\0\0'])]:
        out.write_text(content)
        assert "9 had a line" in nodes.run(*tag(fleet, folder)).stderr
        assert lines_in(out).keys() == whole.keys()

    for content, flags, phrase in [
        ("my notes", [], "line 1 of"),
        (f"{kept[0]}\n{kept[1][:30]}\n{kept[2]}\n", [], "line 2 of"),
        (f"{kept[0]}\n", ["--models=fashion"], "other `--models`"),
    ]:
        out.write_text(content)
        result = nodes.run(*tag(fleet, folder, *flags), check=False)
        assert result.returncode and phrase in result.stderr and out.read_text() == content


def test_a_fault_of_the_whole_run_writes_no_line(nodes, folder, tmp_path):
    (tmp_path / "tokens").write_text(f"ann {TOKEN}\n")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    fleet = nodes.frontend(flags=[f"--tokens={tmp_path}/tokens"])
    for command, phrase in [
        (tag(fleet, folder), "TAILCUT_TOKEN"),
        (tag(fleet, folder, f"--token={TOKEN}", "--models=fashoin"), "no model `fashoin`"),
        (tag(fleet, tmp_path / "missing"), "name a folder"),
        (
            [
                "tag",
                folder,
                f"--frontends=127.0.0.1:{free_ports(1)[0]}",
                f"--out={tmp_path}/tags.jsonl",
            ],
            "in reach",
        ),
    ]:
        result = nodes.run(*command, check=False)
        assert result.returncode and phrase in result.stderr, result.stderr
        assert not (tmp_path / "tags.jsonl").exists()
    nodes.run(*tag(fleet, folder / "album 0", f"--token={TOKEN}"))
    assert len(lines_in(folder / "tags.jsonl")) == 43
