"""What answers while a rollback waits for a version that no server has in memory."""

import time

from fleets import DEMO_BUNDLE, SECOND
from open_bugs import final_check, open_bug
from test_withdrawals import answer

# Well past the 2 s or so that are promised.
LATE_S = 6


@open_bug("no traffic moves until the old version has loaded")
def test_a_withdrawn_version_stops_answering_though_the_other_has_not_loaded(nodes, images):
    nodes.run("deploy", DEMO_BUNDLE)
    [stored] = nodes.folder.glob("store/bundles/*/model.onnx")
    nodes.run("deploy", SECOND)
    (first := nodes.server()).ready()
    nodes.run("rollout", "start", "2", "--hold-s=0")
    first.process.terminate()
    first.process.wait()
    # A file that cannot be read is tried again, so its load lasts for as long as the test.
    stored.unlink()
    stored.symlink_to(stored)
    nodes.server(f"--cache={nodes.folder}/empty").ready()
    fleet = nodes.frontend()
    assert answer(fleet, images[:1]) == "2"
    nodes.run("rollout", "rollback", "--detach")
    time.sleep(LATE_S)
    final_check((version := answer(fleet, images[:1])) != "2", version)
