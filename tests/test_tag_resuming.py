"""What `tag` records is true of a file's content, and it destroys nothing."""

import hashlib
import json
import os
import resource
import shutil
import subprocess
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest
from PIL import Image

import debian
from fleets import DEMO_BUNDLE, ROOT, TAILCUT, copy_of, wait_until
from test_content_digest import digest_of
from test_damaged_frames import Flipper, Link
from test_pixels import saved
from test_tag import lines_in, tag
from test_upgrade import RELEASE_0_4


@pytest.fixture
def folder(tmp_path, images):
    (folder := tmp_path / "photos").mkdir()
    for number in range(6):
        Image.fromarray(images[number, 0]).save(folder / f"{number}.png", compress_level=0)
    return folder


@pytest.fixture
def out(tmp_path):
    return tmp_path / "tags.jsonl"


@pytest.mark.parametrize(
    "content",
    [
        b'{"path":{"0":"0.png"},"label":{"0":"boot"}}',
        b'{"path":["0.png"],"label":["bo',
        b'{"path":"0.png","label":"bo',
        b'{"path":"0.png","label":"boot"}\n',
        b'{"path":"0.png","results":[1,2]}',
        '{"path":"0.png"}'.encode("utf-16-le"),
    ],
)
def test_a_file_that_only_starts_like_ours_is_left_alone(fleet, nodes, folder, out, content):
    out.write_bytes(content)
    result = nodes.run(*tag(fleet, folder), check=False)
    assert result.returncode and "line 1 of" in result.stderr and out.read_bytes() == content


def test_a_replaced_photo_gets_its_own_tags_and_the_old_ones_are_kept(fleet, nodes, folder, out):
    wait_until(lambda: time.time() > (folder / "5.png").stat().st_ctime + 2.1, "settled files")
    nodes.run(*tag(fleet, folder))
    before, old = lines_in(out), (folder / "0.png").stat()
    (folder / "0.png").write_bytes(other := (folder / "1.png").read_bytes())
    os.utime(folder / "0.png", ns=(old.st_atime_ns, old.st_mtime_ns))
    assert len(other) == old.st_size and before["0.png"]["scores"] != before["1.png"]["scores"]

    assert "tagged 1 files" in nodes.run(*tag(fleet, folder)).stderr
    after = lines_in(out)
    assert after["0.png"]["sha256"] == hashlib.sha256(other).hexdigest()
    assert after.pop("0.png")["scores"] == before["1.png"]["scores"]
    assert lines_in(out.with_name("tags.jsonl.replaced")) == {"0.png": before.pop("0.png")}
    assert after == before

    copy = shutil.copytree(folder, folder.with_name("copy"))
    assert "tagged 0 files" in nodes.run(*tag(fleet, copy)).stderr


def test_a_missing_disk_and_a_low_limit_leave_photos_for_the_next_run(fleet, nodes, folder, out):
    photo = (ROOT / "demo/photo.jpg").read_bytes()
    (folder / "linked.jpg").symlink_to(away := folder.with_name("away.jpg"))
    (folder / "motion.jpg").write_bytes(photo + b"video" * 300_000)
    result = nodes.run(*tag(fleet, folder, "--max-body-mb=1"), check=False)
    assert result.returncode and "linked.jpg" in result.stderr and "motion.jpg" in result.stderr
    assert len(lines_in(out)) == 6

    away.write_bytes(photo)
    nodes.run(*tag(fleet, folder))
    assert [line["kind"] for line in lines_in(out).values()] == ["exact"] * 8


def test_a_frontend_with_no_libheif_leaves_photos_for_one_that_has_it(nodes, folder, out, tmp_path):
    (folder / "new.avif").write_bytes(saved("AVIF"))
    (tmp_path / "libheif.so.1").write_bytes(b"not a library")
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.server().ready()
    nodes.environment["LD_LIBRARY_PATH"] = str(tmp_path)
    run = nodes.start(*tag(nodes.frontend(), folder))
    assert run.process.wait(120) == 1 and "`libheif1`" in run.log.read_text()
    assert "new.avif" not in lines_in(out)

    nodes.environment["LD_LIBRARY_PATH"] = debian.heif_encoder()[1]
    nodes.run(*tag(nodes.frontend(), folder))
    assert lines_in(out)["new.avif"]["kind"] == "exact"


def test_few_descriptors_cost_no_photo(fleet, folder, out):
    for number in range(6, 600):
        shutil.copy(folder / "0.png", folder / f"{number}.png")
    subprocess.run(
        [TAILCUT, *tag(fleet, folder, "--concurrency=2000")],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 256)),
        check=True,
    )
    assert [line.get("kind") for line in lines_in(out).values()] == ["exact"] * 600


def test_the_lines_of_release_0_4_are_kept_unless_they_are_in_doubt(fleet, nodes, folder, out):
    (folder / "linked.png").symlink_to(away := folder.with_name("away.png"))
    subprocess.run([RELEASE_0_4, *tag(fleet, folder)], check=True)
    before = lines_in(out)
    assert "error" in before["linked.png"]
    wait_until(lambda: time.time() > out.stat().st_mtime + 0.02, "the clock to move on")
    for path in away, folder / "0.png":
        shutil.copy2(folder / "1.png", path)

    assert "tagged 2 files" in nodes.run(*tag(fleet, folder)).stderr
    after = lines_in(out)
    for path in "linked.png", "0.png":
        assert after.pop(path)["scores"] == before["1.png"]["scores"]
    assert len(after) == 5 and all(line == before[path] for path, line in after.items())
    assert "tagged 0 files" in nodes.run(*tag(fleet, folder)).stderr


def test_a_run_that_misses_a_changed_photo_leaves_its_old_line_in_doubt(fleet, nodes, folder, out):
    subprocess.run([RELEASE_0_4, *tag(fleet, folder)], check=True)
    wait_until(lambda: time.time() > out.stat().st_mtime + 0.02, "the clock to move on")
    for name in "0.png", "2.png":
        shutil.copy(folder / "1.png", folder / name)
    away = (folder / "2.png").rename(folder.with_name("away.png"))
    nodes.run(*tag(fleet, folder))
    (folder / "2.png").symlink_to(away)
    assert "tagged 1 files" in nodes.run(*tag(fleet, folder)).stderr
    assert lines_in(out)["2.png"]["scores"] == lines_in(out)["1.png"]["scores"]


def test_passing_over_finished_files_uses_up_no_patience(fleet, nodes, folder):
    for number in range(6, 2000):
        os.link(folder / "0.png", folder / f"{number}.png")
    wait_until(lambda: time.time() > (folder / "0.png").stat().st_ctime + 2.1, "settled files")
    nodes.run(*tag(fleet, folder))
    assert "tagged 0 files" in nodes.run(*tag(fleet, folder, "--give-up-s=0")).stderr


@pytest.mark.parametrize("others", [1, 6])
def test_lines_of_release_0_4_do_not_pass_for_an_older_folders(
    fleet, nodes, folder, out, images, others
):
    older = shutil.copytree(folder, folder.with_name("older"))
    for number in range(others):
        Image.fromarray(images[10 + number, 0]).save(older / f"{number}.png")
    nodes.run(*tag(fleet, older))
    right = {path: line["scores"] for path, line in lines_in(out).items()}
    out.unlink()
    subprocess.run([RELEASE_0_4, *tag(fleet, folder)], check=True)
    before, text = lines_in(out), out.read_bytes()
    nodes.run(*tag(fleet, folder, "--top=2"))
    assert out.read_bytes() == text

    nodes.run(*tag(fleet, older))
    assert {path: line["scores"] for path, line in lines_in(out).items()} == right
    replaced = lines_in(out.with_name("tags.jsonl.replaced"))
    assert len(replaced) == others and lines_in(out) | replaced == before


def test_a_lower_top_still_checks_all_of_such_a_line(fleet, nodes, folder, out):
    subprocess.run([RELEASE_0_4, *tag(fleet, folder)], check=True)
    line = lines_in(out)["0.png"]
    wrong = {"path": "0.png", **line, "labels": [*line["labels"][:-1], "another photo's"]}
    out.write_text(json.dumps(wrong))
    nodes.run(*tag(fleet, folder, "--top=1"))
    assert lines_in(out)["0.png"]["labels"] == line["labels"]


def test_each_line_of_release_0_4_is_checked_once(fleet, nodes, folder, out):
    for number in range(6, 3000):
        os.link(folder / "0.png", folder / f"{number}.png")
    wait_until(lambda: time.time() > (folder / "0.png").stat().st_ctime + 2.1, "settled files")
    subprocess.run([RELEASE_0_4, *tag(fleet, folder)], check=True)
    text, photo = out.read_bytes(), b"IHDR"
    assert sent_by_tag(fleet, nodes, folder).count(photo) >= 2900, "but for a few that frames split"
    assert photo not in sent_by_tag(fleet, nodes, folder) and out.read_bytes() == text


@pytest.mark.parametrize("models", [[], ["--models=fashion"]])
def test_a_higher_top_gets_more_labels_and_a_lower_one_takes_none(
    fleet, nodes, folder, out, models
):
    for top, labels in (1, 1), (20, 10), (2, 10):
        nodes.run(*tag(fleet, folder, f"--top={top}", *models))
        answers = [it["results"]["fashion"] if models else it for it in lines_in(out).values()]
        assert [len(it["labels"]) for it in answers] == [labels] * 6
    assert "tagged 0 files" in nodes.run(*tag(fleet, folder, "--top=30", *models)).stderr


def test_another_default_model_tags_the_folder_again(nodes, folder, out, tmp_path):
    nodes.run("deploy", DEMO_BUNDLE)
    nodes.run("deploy", copy_of(DEMO_BUNDLE, tmp_path / "other", model="other"))
    nodes.server().ready()
    nodes.run(*tag(fleet := nodes.frontend(), folder))
    before = lines_in(out)
    nodes.run("undeploy", "fashion", "--force")
    nodes.run(*tag(fleet, folder))
    assert [it["model_name"] for it in lines_in(out).values()] == ["other"] * 6
    assert lines_in(out.with_name("tags.jsonl.replaced")) == before


def sent_by_tag(fleet, nodes, folder):
    streams = []

    class Recorder(Link):
        def pass_on(self, source, sink):
            streams.append(seen := bytearray())
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    seen += data
                    sink.sendall(data)

    with Flipper(fleet.http, Recorder) as relay:
        nodes.run(*tag(SimpleNamespace(http=f"127.0.0.1:{relay.server_address[1]}"), folder))
    return b"".join(streams)


def test_each_photo_goes_with_its_digest(fleet, nodes, folder):
    sent = sent_by_tag(fleet, nodes, folder)
    assert b"content-digest" in sent
    assert all(digest_of(it.read_bytes()).encode() in sent for it in folder.iterdir())


def test_a_photo_over_the_limit_keeps_only_a_line_that_is_its_own(fleet, nodes, folder, out):
    large = (ROOT / "demo/photo.jpg").read_bytes() + b"video" * 300_000
    (folder / "motion.jpg").write_bytes(large)
    nodes.run(*tag(fleet, folder))
    for name in "motion.jpg", "0.png":
        (folder / name).write_bytes(large)
    assert nodes.run(*tag(fleet, folder, "--max-body-mb=1"), check=False).returncode
    assert "motion.jpg" in lines_in(out) and "0.png" not in lines_in(out)


@pytest.mark.parametrize("limit", [[], ["--max-body-mb=1"]], ids=["the frontend's", "its own"])
def test_a_photo_over_a_limit_keeps_its_line_though_more_labels_are_asked_for(
    fleet, start_fleet, nodes, folder, out, limit
):
    (folder / "motion.jpg").write_bytes((ROOT / "demo/photo.jpg").read_bytes() + b"video" * 300_000)
    nodes.run(*tag(fleet, folder))
    before, strict = lines_in(out)["motion.jpg"], start_fleet(max_body_mb=1)
    assert nodes.run(*tag(strict, folder, "--top=10", *limit), check=False).returncode
    assert lines_in(out).get("motion.jpg") == before
