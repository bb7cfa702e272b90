"""Plays an audit, and leaves its record in a folder."""

import os
import pickle
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import hostile, load, models
from .faults import Faults
from .fleet import Fleet
from .packed import Packer
from .photos import Photographer
from .plan import PATIENCE_S, Plan
from .processes import CONTEXT, Unmet, in_process, wait_for
from .record import History
from .releases import Operator
from .scenes import Scenes


def play(plan: Plan, tailcut: Path, folder: Path, seed: int, own: tuple[Path, Path] | None):
    random.seed(seed)
    # Each process is one thread's work, and NumPy would start a thread for every core.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    history = History()
    (folder / "exchanges").mkdir(parents=True)
    models.write(tailcut, folder, own)
    with Fleet(plan, tailcut, folder, history) as fleet:
        operator = Operator(fleet, seed)
        operator.learn_bare_manifest()
        _start(fleet, operator)
        faults, venue = Faults(fleet, plan, seed), _venue(fleet, operator)
        scenes = Scenes(fleet, faults, operator, venue)
        scenes.wait_until_well()
        sent = [CONTEXT.RawValue("q") for _ in range(plan.clients)]
        clients = _start_clients(plan, fleet, venue, sent)

        def enough(can_play_on=True):
            queries = sum(each.value for each in sent)
            done = queries >= plan.queries and len(history.faults) >= plan.faults
            # Faults keep pausing a canary, so one rollout can outlast many of them.
            if plan.thorough and can_play_on:
                done &= operator.has_played_every_story()
            return done or not all(client.is_alive() for client in clients)

        try:
            wait_for(lambda: all(each.value for each in sent), "the clients to start")
            if plan.thorough:
                scenes.go_back_a_release_and_upgrade()
            scenes.add_the_other_models()
            with ThreadPoolExecutor(1) as thread:
                releases = thread.submit(operator.run_until, enough)
                faults.run_until(lambda: enough(not releases.done()), operator.needs_calm.is_set)
                releases.result()
            scenes.finale(plan.thorough)
        except Unmet as error:
            history.breaches.append(("recovers", str(error)))
        finally:
            venue.stop.value = True
            for client in clients:
                client.join(PATIENCE_S)
            (folder / "history").write_bytes(pickle.dumps((plan, history)))
        assert all(client.exitcode == 0 for client in clients), "a client failed"
        fleet.note_crashes(fleet.nodes + fleet.proxies)
        fleet.note_false_alarms()
        for frontend in fleet.frontends:
            frontend.read_metrics()
    (folder / "history").write_bytes(pickle.dumps((plan, history)))
    for name in ("disks", "old-disks"):
        shutil.rmtree(folder / name)


def _start(fleet, operator):
    for node in fleet.etcd + fleet.backends:
        node.start()
    fleet.wait_for_etcd()
    fleet.set_up_roles()
    operator.expect("1")
    operator.deploy("1")
    for node in fleet.servers + fleet.frontends:
        node.start()
    for node in fleet.backends + fleet.servers + fleet.frontends:
        node.wait_ready()
    for proxy in fleet.proxies:
        proxy.start()
        proxy.wait_ready()


def _venue(fleet, operator) -> load.Venue:
    albums = sorted(album.stem for album in fleet.folder.glob("albums/*"))
    return load.Venue(
        folder=fleet.folder,
        doors=[node.door for node in fleet.frontends + fleet.proxies],
        tokens=dict(fleet.keys.tokens),
        pins=operator.pins,
        models=[model for model in albums if model != "fashion"],
        models_open=CONTEXT.RawValue("b"),
        stop=CONTEXT.RawValue("b"),
    )


def _start_clients(plan, fleet, venue, sent) -> list:
    clients = [in_process(hostile.run, venue, fleet.server_addresses, random.random())]
    rate = plan.queries_per_s / plan.clients
    loads = [(load.Client, f"client{index}", rate, count) for index, count in enumerate(sent)]
    loads.append((Photographer, "photos", plan.photos_per_s, CONTEXT.RawValue("q")))
    loads.append((Packer, "packed", plan.other_queries_per_s, CONTEXT.RawValue("q")))
    # Their tensors are far larger, so they too take more than one process.
    for index in range(count := -(-plan.clients // 3)):
        per_s = plan.other_queries_per_s / count
        loads.append((load.OtherModels, f"others{index}", per_s, CONTEXT.RawValue("q")))
    for kind, name, per_s, counter in loads:
        clients.append(in_process(load.run, kind, name, venue, per_s, random.random(), counter))
    return clients
