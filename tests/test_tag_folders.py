"""Two folders that share one `--out` never replace each other's lines."""

# ruff: noqa: F811

import shutil

from test_tag import lines_in, tag
from test_tag_resuming import folder, out  # noqa: F401


def test_another_folders_photo_does_not_take_a_line(fleet, nodes, folder, out):
    nodes.run(*tag(fleet, folder))
    before = lines_in(out)
    (other := folder.with_name("other")).mkdir()
    for name in "0.png", "1.png", "new.png":
        shutil.copy(folder / "1.png", other / name)
    (other / "2.png").write_text("no photo")

    result = nodes.run(*tag(fleet, other), check=False)
    assert result.returncode and "2 files are left" in result.stderr
    assert "its own `--out`" in result.stderr
    after = lines_in(out)
    assert after.pop("new.png") and after == before


def test_a_folder_that_was_moved_keeps_its_lines_and_can_replace_them(fleet, nodes, folder, out):
    nodes.run(*tag(fleet, folder))
    moved = folder.rename(folder.with_name("moved"))
    assert "tagged 0 files" in nodes.run(*tag(fleet, moved)).stderr
    shutil.copy(moved / "1.png", moved / "0.png")
    assert "`--moved`" in nodes.run(*tag(fleet, moved), check=False).stderr
    nodes.run(*tag(fleet, moved, "--moved"))
    assert lines_in(out)["0.png"]["sha256"] == lines_in(out)["1.png"]["sha256"]


def test_a_move_is_said_once_and_leaves_the_old_place_no_claim(fleet, nodes, folder, out):
    nodes.run(*tag(fleet, folder))
    before, moved = lines_in(out), folder.rename(folder.with_name("moved"))
    nodes.run(*tag(fleet, moved, "--moved"))
    after = lines_in(out)
    assert after["0.png"] | {"origin": 0} == before["0.png"] | {"origin": 0}

    folder.mkdir()
    shutil.copy(moved / "1.png", folder / "0.png")
    assert nodes.run(*tag(fleet, folder), check=False).returncode and lines_in(out) == after
    shutil.copy(moved / "1.png", moved / "0.png")
    assert "tagged 1 files" in nodes.run(*tag(fleet, moved)).stderr


def test_only_files_that_keep_their_tags_had_a_line_already(fleet, nodes, folder, out):
    (folder / "notes.txt").write_text("no photo")
    nodes.run(*tag(fleet, folder))
    tagged = sum("error" not in it for it in lines_in(out).values())
    (folder / "0.png").unlink()
    assert f". {tagged - 1} had a line already" in nodes.run(*tag(fleet, folder)).stderr
