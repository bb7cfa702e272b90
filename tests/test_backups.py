"""The recipe for backup and restore in docs/recovery.md, run as it stands there."""

import json
import os
import re
import shutil
import subprocess

from clients import INFER, json_request, request
from etcd import ETCD_PROGRAMS, Etcd
from fleets import DEMO_BUNDLE, ROOT, SECOND, Oracle

GUIDE = (ROOT / "docs/recovery.md").read_text().split("## Backup and restore")[1]
BACK_UP, RESTORE, SAY_SO = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)[:3]


def test_a_fleet_that_lost_everything_serves_as_it_did_at_its_backup(nodes, images):
    bundles = nodes.folder / "bundles"
    with Etcd(nodes.folder) as etcd:
        peer = etcd.member[1].split("=")[1]
        nodes.environment |= {"TAILCUT_STORE": etcd.address}
        variables = {
            "PATH": f"{ETCD_PROGRAMS}:{os.environ['PATH']}",
            "ETCDCTL_ENDPOINTS": etcd.clients,
            "BUNDLES": str(bundles),
            "NAME": "default",
            "RESTORE_ID": "first",
            "PEER_URL": peer,
            "MEMBERS": f"default={peer}",
            "DATA": str(etcd.data),
        }
        server = nodes.server()
        for bundle in [DEMO_BUNDLE, SECOND]:
            nodes.run("deploy", bundle, f"--bundle-store={bundles}")
        server.ready()
        nodes.run("rollout", "start", "2", "--hold-s=0")
        nodes.run("configure", "fashion", "--default-deadline-ms=30000")
        subprocess.run(["sh", "-ec", BACK_UP], cwd=nodes.folder, env=variables, check=True)

        for process in [server.process, etcd.process]:
            process.kill()
            process.wait()
        for folder in [etcd.data, bundles, nodes.folder / "cache"]:
            shutil.rmtree(folder)
        subprocess.run(["sh", "-ec", RESTORE], cwd=nodes.folder, env=variables, check=True)
        etcd.start()
        nodes.run(*SAY_SO.split()[1:])

        nodes.server().ready()
        status, answer = request(nodes.frontend(), INFER, json_request(images[:1]))
        assert (status, answer.get("model_version")) == (200, "2"), answer
        Oracle(SECOND).check_exact(images[:1], answer["outputs"][0]["data"])
        [model] = json.loads(nodes.run("status", "--json").stdout)["models"]
        assert model["settings"]["defaults"]["deadline_us"] == 30_000_000
        assert "rolled back 2 -> 1" in nodes.run("rollout", "rollback").stdout
