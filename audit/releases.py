"""An operator who deploys, rolls out and rolls back all the time, whatever else is going on."""

import hashlib
import itertools
import json
import math
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path

from .fleet import Fleet
from .models import DEFAULT_MIN_CONFIDENCE, DEMO
from .processes import CONTEXT, Unmet, wait_for
from .record import Absence, Sighting

STORIES = ["promote", "undo", "abandon", "walk_away", "mend", "misdeploy"]
STORIES += ["retire", "mirror", "move", "walk_away_from_a_trial"]
# A rollout that takes longer than this from its canary's verdict to its end is stuck.
AFTER_A_VERDICT_S = 30


class Operator:
    def __init__(self, fleet: Fleet, seed: int):
        self.fleet, self.history, self.random = fleet, fleet.history, random.Random(seed)
        self.bundles, self.bundle_store = fleet.folder / "bundles", fleet.folder / "bundle-store"
        self.newest = 0
        # While this is set, no new fault is dealt but brief stalls.
        self.needs_calm = threading.Event()
        # The versions that clients pin: the serving one, and the one that was ordered last.
        self.pins = CONTEXT.RawArray("i", [1, 1])
        for _ in range(2):
            self._write_version()

    def run_until(self, enough):
        for story in itertools.cycle(STORIES):
            if enough():
                return
            getattr(self, story)()
            self.history.counts[f"operator: {story}"] += 1

    def has_played_every_story(self) -> bool:
        return all(self.history.counts[f"operator: {story}"] for story in STORIES)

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
        """Kills a deployment midway, and leaves its rollout, which no fault may pause."""
        version = self._write_next()
        command = self.fleet.begin("deploy", self.bundles / version)
        time.sleep(self.random.uniform(0, 0.05))
        command.kill()
        command.communicate()
        self.deploy(version)
        self.order(version, "start", "--hold-s", 1, "--detach", "--keep-if-worse")
        self.settle()

    def walk_away_from_a_trial(self):
        self.order(self.deploy_next(), "start", "--hold-s", 1, "--detach")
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

    def retire(self):
        """Undeploys the serving version, whose traffic must go back to the one before."""
        old, version = self.model()["current"], self.deploy_next()
        self.order(version, "start", "--hold-s", 0)
        if self.settle() != version:
            return
        if self.fleet.run("undeploy", f"fashion/{version}")[0]:
            self.breach("undeploys", f"{version} was serving, and went without --force")

        def gone():
            self.expect(old)
            self.fleet.run("undeploy", f"fashion/{version}", "--force")
            return version not in self.model()["versions"]

        wait_for(gone, f"version {version} to be undeployed")
        del self.history.confirmed[version]
        if (serving := self.settle()) != old:
            self.breach("undeploys", f"{serving} took over from {version}, in place of {old}")

    def mirror(self):
        old, version = self.model()["current"], self.deploy_next()
        self.history.absences.append(
            Absence(self.digest(version), "mirrors", 0, unless_pinned=True)
        )
        self.order(version, "start", "--mirror", 0.2, "--detach")
        time.sleep(5)
        while self.model()["rollout"]:
            self.order(old, "rollback")

    def move(self):
        racks = self.random.sample(range(len(self.fleet.racks)), 5)
        for places in (",".join(f"rack-{rack}" for rack in racks), "all"):
            self.fleet.run("configure", "quantised", "--place-on", places, "--load-timeout-s", 10)

    def deploy(self, version: str):
        self.insist("deploy", self.bundles / version, "--bundle-store", self.bundle_store)
        self.history.confirmed[version] = self.digest(version)

    def deploy_others(self, models: list[str]):
        """The tagger runs on the backends alone, where a poison input can crash it."""
        floor = ("--default-min-confidence", DEFAULT_MIN_CONFIDENCE["tagger"])
        self.insist("configure", "tagger", "--before-deploy", "--place-on", "backend", *floor)
        for model in models:
            if model == "bare":
                self.deploy_bare()
                continue
            self.insist("deploy", self.bundles / model, "--bundle-store", self.bundle_store)

    def deploy_bare(self):
        self.insist("deploy", *bare_model(1), "--bundle-store", self.bundle_store)

    def expect(self, version: str):
        """Notes that what is about to be done may make this version live."""
        self.history.sightings.append(Sighting(time.monotonic(), time.monotonic(), {version}))

    def insist(self, *words):
        wait_for(lambda: self.fleet.run(*words)[0], f"tailcut {words[0]} {words[1]}")

    def digest(self, bundle: str) -> str:
        return sha256(self.bundles / bundle / "manifest.json")

    def reuse_name(self, version: str):
        """Gives a name that a restore has undone to other weights."""
        self.insist("deploy", self._other_weights(version), "--bundle-store", self.bundle_store)

    def try_to_reuse_name(self, version: str):
        """Just after a wipe, which must not have freed it."""
        words = ("deploy", self._other_weights(version), "--bundle-store", self.bundle_store)

        def has_ended():
            succeeded, said = self.fleet.run(*words)
            if succeeded:
                self.breach("names are final", f"a wipe let other weights have version {version}")
            return succeeded or "never reused" in said

        wait_for(has_ended, f"a verdict on other weights as version {version}")

    def _other_weights(self, version: str) -> Path:
        mine = self.bundles / version / "model.onnx"
        demos = (DEMO / "bundles" / each for each in "12")
        other = next(each for each in demos if sha256(each / "model.onnx") != sha256(mine))
        _copy_as(other, folder := self.bundles / f"{version}-again", version)
        return folder

    def learn_bare_manifest(self):
        """`deploy` writes a bare model's manifest, so it is asked for one in a store of its own."""
        store = self.fleet.folder / "scratch-store"
        command = [self.fleet.tailcut, "deploy", *bare_model(1), "--store", store]
        subprocess.run(command, check=True, capture_output=True)
        [manifest] = store.rglob("manifest.json")
        (self.bundles / "bare").mkdir()
        shutil.copy(manifest, self.bundles / "bare")
        shutil.copy(DEMO / "bundles/1/model.onnx", self.bundles / "bare")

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
        succeeded, _ = self.fleet.run("rollout", verb, *named, *flags, "--model", "fashion")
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
        [model] = (each for each in self.status()["models"] if each["name"] == "fashion")
        current, rollout = model["current"], model["rollout"]
        live = {current, rollout["to"]} if rollout else {current}
        self.history.sightings.append(Sighting(start, time.monotonic(), live, current, not rollout))
        self.pins[0] = int(current)
        return model

    def settle(self) -> str:
        """Waits until no rollout is under way, and returns the serving version.

        docs/rollouts.md lets trouble pause a judged canary again and again, and one pause may wait
        300 s for backends. So such a rollout, and no other, may instead end once the faults have.
        """
        judged_at = -math.inf

        def settled():
            nonlocal judged_at
            time.sleep(0.2)
            model = self.model()
            rollout = model["rollout"]
            if rollout and rollout["phase"] == "canary" and _has_paused(rollout):
                judged_at = time.monotonic()
            # The order that was to end this canary did not get through.
            if rollout and rollout["phase"] == "canary" and rollout["plan"]["hold_s"] is None:
                self.order(model["current"], "rollback")
            return not rollout and model["current"]

        try:
            return wait_for(settled, "the rollout to end")
        except Unmet:
            if time.monotonic() > judged_at + AFTER_A_VERDICT_S:
                raise
        self.history.counts["paused rollouts that outlasted the faults"] += 1
        self.needs_calm.set()
        try:
            return wait_for(settled, "a paused rollout to end without faults")
        finally:
            self.needs_calm.clear()

    def check_nothing_was_lost(self, serving: str):
        model = self.model()
        if model["current"] != serving:
            self.breach("nothing lost", f"{model['current']} serves in place of {serving}")
        for version, digest in self.history.confirmed.items():
            stored = self._stored(version)
            if model["versions"].get(version, {}).get("digest") != digest:
                self.breach("nothing lost", f"the store has lost version {version}")
            elif not stored or any(
                sha256(stored / name) != sha256(self.bundles / version / name)
                for name in ("model.onnx", "parity.onnx")
            ):
                self.breach("nothing lost", f"the files of version {version} are not whole")

    def breach(self, promise: str, what: str):
        self.history.breaches.append((promise, what))

    def _stored(self, version):
        manifests = self.bundle_store.rglob("manifest.json")
        digest = self.history.confirmed[version]
        whole = (each.parent for each in manifests if sha256(each) == digest)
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


def _has_paused(rollout: dict) -> bool:
    pauses = rollout.get("pauses", {})
    is_paused = pauses.get("stage") in ("draining", "paused")
    return not rollout["plan"]["keep_if_worse"] and (is_paused or pauses.get("round", 0) > 0)


def bare_model(weights: int) -> list:
    return [DEMO / f"bundles/{weights}/model.onnx", "--name=bare", "--version=1", "--form=logits"]


def _copy_as(source, folder, version):
    shutil.copytree(source, folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.png"))
    manifest = json.loads((source / "manifest.json").read_text()) | {"version": version}
    # A backend may be reading the folder.
    (folder / "manifest.new").write_text(json.dumps(manifest))
    (folder / "manifest.new").replace(folder / "manifest.json")


def sha256(file) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()
