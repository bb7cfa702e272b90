"""An operator who deploys, rolls out and rolls back all the time, whatever else is going on."""

import hashlib
import itertools
import json
import random
import shutil
import time

from .fleet import Fleet
from .processes import CONTEXT, wait_for
from .record import Sighting
from .reference import DEMO


class Operator:
    def __init__(self, fleet: Fleet, seed: int):
        self.fleet, self.history, self.random = fleet, fleet.history, random.Random(seed)
        self.bundles, self.bundle_store = fleet.folder / "bundles", fleet.folder / "bundle-store"
        self.newest = 0
        # The versions that clients pin: the serving one, and the one that was ordered last.
        self.pins = CONTEXT.RawArray("i", [1, 1])
        for _ in range(2):
            self._write_version()

    def run_until(self, enough):
        stories = (self.promote, self.undo, self.abandon, self.walk_away, self.mend, self.misdeploy)
        for story in itertools.cycle(stories):
            if enough():
                return
            story()
            self.history.counts[f"operator: {story.__name__}"] += 1

    def promote(self):
        """Starts by hand, widens the canary, and promotes."""
        self.order(self.deploy_next(), "start", "--manual", "--canary", 0.3)
        self.order(None, "canary", 0.7)
        time.sleep(1)
        self.order(None, "promote")
        self.settle()

    def undo(self):
        old = self.model()["current"]
        self.order(self.deploy_next(), "start", "--canary", 0.5, "--hold-s", 2)
        if self.settle() != old:
            self.order(old, "rollback")
            self.settle()

    def abandon(self):
        """Rolls back at any stage."""
        old = self.model()["current"]
        self.order(self.deploy_next(), "start", "--manual", "--canary", 0.5, "--detach")
        time.sleep(self.random.uniform(0, 5))
        if self.model()["rollout"]:
            self.order(old, "rollback")
        if (serving := self.settle()) != old:
            self.breach("rolls back", f"{serving} serves after a rollback to {old}")

    def walk_away(self):
        """Kills a deployment midway, and leaves its rollout to the frontends."""
        version = self._write_next()
        command = self.fleet.begin("deploy", self.bundles / version)
        time.sleep(self.random.uniform(0, 0.05))
        command.kill()
        command.communicate()
        self.deploy(version)
        self.order(version, "start", "--hold-s", 1, "--detach")
        self.settle()

    def mend(self):
        """A damaged stored copy must stop its rollout, and deploying again must mend it."""
        old, version = self.model()["current"], self.deploy_next()
        other_weights = self.bundles / old / "model.onnx"
        (stored := self._stored(version) / "model.onnx").unlink()
        shutil.copy(other_weights, stored)
        succeeded = self.order(version, "start", "--hold-s", 0, "--load-timeout-s", 10)
        if self.settle() != old or succeeded:
            self.breach("stops a bad rollout", f"{version} was rolled out from a damaged copy")
        self.deploy(version)
        self.order(version, "start", "--hold-s", 0)
        self.settle()

    def misdeploy(self):
        """Neither other content under a name in use, nor a damaged bundle, may be accepted."""
        wrong = self.fleet.folder / "wrong-bundle"
        _copy_as(DEMO / "bundles/2", wrong, "1")
        if self.fleet.run("deploy", wrong)[0]:
            self.breach("names are final", "version 1 was deployed again with other content")
        _copy_as(DEMO / "bundles/2", wrong, "damaged")
        shutil.copy(DEMO / "bundles/1/parity.onnx", wrong)
        if self.fleet.run("deploy", wrong)[0]:
            self.breach("verifies bundles", "a bundle with another's parity model was deployed")

    def deploy(self, version: str):
        words = ("deploy", self.bundles / version, "--bundle-store", self.bundle_store)
        wait_for(lambda: self.fleet.run(*words)[0], f"version {version} to be deployed")
        self.history.confirmed[version] = _sha256(self.bundles / version / "manifest.json")

    def deploy_next(self) -> str:
        version = self._write_next()
        self.deploy(version)
        return version

    def order(self, version: str | None, verb: str, *flags) -> bool:
        """Gives an order that may make `version` live. It may fail, as while etcd is down."""
        start = time.monotonic()
        if version:
            self.pins[1] = int(version)
        named = [version] if verb == "start" else []
        succeeded, said = self.fleet.run("rollout", verb, *named, *flags)
        with (self.fleet.folder / "logs/operator.log").open("a") as log:
            print(f"{start:.3f} rollout", verb, *named, *flags, f"\n{said}", file=log)
        if version:
            self.history.sightings.append(Sighting(start, time.monotonic(), {version}))
        self.model()
        return succeeded

    def status(self) -> dict:
        def read():
            succeeded, said = self.fleet.run("status", "--json")
            return succeeded and json.loads(said[said.index('{"') :].splitlines()[0])

        return wait_for(read, "tailcut status")

    def model(self) -> dict:
        start = time.monotonic()
        [model] = self.status()["models"]
        current, rollout = model["current"], model["rollout"]
        live = {current, rollout["to"]} if rollout else {current}
        self.history.sightings.append(Sighting(start, time.monotonic(), live, current))
        self.pins[0] = int(current)
        return model

    def settle(self) -> str:
        """Waits until no rollout is under way, and returns the serving version."""

        def settled():
            time.sleep(0.2)
            model = self.model()
            rollout = model["rollout"]
            # The order that was to end this canary did not get through.
            if rollout and rollout["phase"] == "canary" and rollout["plan"]["hold_s"] is None:
                self.order(model["current"], "rollback")
            return not rollout and model["current"]

        return wait_for(settled, "the rollout to end")

    def check_nothing_was_lost(self, serving: str):
        model = self.model()
        if model["current"] != serving:
            self.breach("nothing lost", f"{model['current']} serves in place of {serving}")
        for version, digest in self.history.confirmed.items():
            stored = self._stored(version)
            if model["versions"].get(version, {}).get("digest") != digest:
                self.breach("nothing lost", f"the store has lost version {version}")
            elif not stored or any(
                _sha256(stored / name) != _sha256(self.bundles / version / name)
                for name in ("model.onnx", "parity.onnx")
            ):
                self.breach("nothing lost", f"the files of version {version} are not whole")

    def breach(self, promise: str, what: str):
        self.history.breaches.append((promise, what))

    def _stored(self, version):
        manifests = self.bundle_store.rglob("manifest.json")
        digest = self.history.confirmed[version]
        whole = (each.parent for each in manifests if _sha256(each) == digest)
        return next((folder for folder in whole if folder.name == digest), None)

    def _write_version(self) -> str:
        self.newest += 1
        version = str(self.newest)
        _copy_as(DEMO / "bundles" / str(2 - self.newest % 2), self.bundles / version, version)
        return version

    def _write_next(self) -> str:
        """A new version with other weights than the serving one's, so that a mix-up shows."""
        serving = int(self.model()["current"])
        while int(version := self._write_version()) % 2 == serving % 2:
            pass
        return version


def _copy_as(source, folder, version):
    shutil.copytree(source, folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.png"))
    manifest = json.loads((source / "manifest.json").read_text()) | {"version": version}
    (folder / "manifest.json").write_text(json.dumps(manifest))


def _sha256(file) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()
