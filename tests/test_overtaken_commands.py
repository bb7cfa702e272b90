"""A command changes only what it names, and only if that is as it read it."""

import json

import pytest

from fleets import DEMO_BUNDLE, SECOND
from test_commands import models
from test_stores import bucket  # noqa: F401

ON_S3 = "--bundle-store=s3://bucket/tailcut"


def during_upload(bucket, file: str, *steps):  # noqa: F811
    """Takes the steps while the next upload of that file waits, and removes them from the list."""
    put, waiting = bucket.do_PUT, list(steps)

    def put_late(request):
        if file in request.path and bucket.do_PUT is put_late:
            bucket.do_PUT = put
            while waiting:
                waiting[0]()
                waiting.pop(0)
        put(request)

    bucket.do_PUT = put_late
    return waiting


@pytest.mark.parametrize("target, left", [("fashion", []), ("fashion/2", [["1"]])])
def test_record_answers_does_not_undo_an_undeploy(nodes, bucket, target, left):  # noqa: F811
    for bundle in [DEMO_BUNDLE, SECOND]:
        nodes.run("deploy", bundle, ON_S3)
    waiting = during_upload(bucket, "answers-", lambda: nodes.run("undeploy", target, "--force"))
    said = nodes.run("record-answers", "fashion/2").stdout
    assert not waiting and [list(it["versions"]) for it in models(nodes)] == left
    assert "fashion/2 was undeployed meanwhile" in said


def test_a_move_takes_along_the_answers_that_were_recorded_during_it(nodes, bucket):  # noqa: F811
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers")
    waiting = during_upload(bucket, "model.onnx", lambda: nodes.run("record-answers"))
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers", ON_S3)
    version = models(nodes)[0]["versions"]["1"]
    assert not waiting and version["stored_in"].startswith("s3://")
    assert any(path.endswith(f"answers-{version['answers'][:16]}") for path in bucket.stored)


def test_answers_follow_a_version_that_moved_while_they_were_recorded(nodes, bucket):  # noqa: F811
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers", ON_S3)
    folder = nodes.folder / "bundles"
    move = ["deploy", DEMO_BUNDLE, "--no-known-answers", f"--bundle-store={folder}"]
    waiting = during_upload(bucket, "answers-", lambda: nodes.run(*move))
    nodes.run("record-answers")
    version = models(nodes)[0]["versions"]["1"]
    assert not waiting and version["stored_in"] == str(folder)
    assert (folder / version["digest"] / f"answers-{version['answers'][:16]}").exists()


def test_a_deploy_if_new_does_not_undo_an_undeploy(nodes, bucket):  # noqa: F811
    waiting = during_upload(
        bucket,
        "model.onnx",
        lambda: nodes.run("deploy", DEMO_BUNDLE),
        lambda: nodes.run("undeploy", "fashion", "--force"),
    )
    said = nodes.run("deploy", DEMO_BUNDLE, "--if-new", ON_S3).stdout
    assert not waiting and not models(nodes) and "left as it is" in said


@pytest.mark.parametrize("flags", [[], ["--refill"]])
def test_a_model_that_is_kept_after_a_killed_undeploy_loses_its_mark(nodes, flags):
    nodes.run("deploy", DEMO_BUNDLE)
    settings = nodes.folder / "store/settings/fashion"
    settings.write_text("\n" + json.dumps({"epoch": 1, "undeployed": True}))
    nodes.run("deploy", DEMO_BUNDLE, "--no-known-answers", *flags)
    assert not models(nodes)[0]["settings"]["undeployed"]
