"""Plays an audit, and leaves its record in a folder."""

import os
import pickle
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tritonclient.http as triton
from tritonclient.utils import InferenceServerException

from . import hostile, load
from .faults import LONGER_THAN_A_LEASE_S, Faults
from .fleet import Fleet
from .photos import Photographer
from .plan import PATIENCE_S, Plan
from .processes import CONTEXT, Unmet, in_process, wait_for
from .record import History, Sighting
from .reference import images
from .releases import Operator


def play(plan: Plan, tailcut: Path, folder: Path, seed: int):
    random.seed(seed)
    history = History()
    (folder / "exchanges").mkdir(parents=True)
    with Fleet(plan, tailcut, folder, history) as fleet:
        operator = Operator(fleet, seed)
        _start(fleet, operator)
        faults = Faults(fleet, plan, seed)
        stop, sent = CONTEXT.RawValue("b"), [CONTEXT.RawValue("q") for _ in range(plan.clients)]
        clients = _start_clients(plan, fleet, operator.pins, sent, stop)

        def enough():
            queries = sum(each.value for each in sent)
            done = queries >= plan.queries and len(history.faults) >= plan.faults
            return done or not all(client.is_alive() for client in clients)

        try:
            wait_for(lambda: all(each.value for each in sent), "the clients to start")
            with ThreadPoolExecutor(1) as thread:
                releases = thread.submit(operator.run_until, enough)
                faults.run_until(enough)
                releases.result()
            _finale(plan, fleet, faults, operator)
        except Unmet as error:
            history.breaches.append(("recovers", str(error)))
        finally:
            stop.value = True
            for client in clients:
                client.join(PATIENCE_S)
        assert all(client.exitcode == 0 for client in clients), "a client failed"
        fleet.note_crashes(fleet.nodes)
        for frontend in fleet.frontends:
            frontend.count_multiple_losses()
    (folder / "history").write_bytes(pickle.dumps((plan, history)))
    for name in ("disks", "old-disks"):
        shutil.rmtree(folder / name)


def _start(fleet, operator):
    for member in fleet.etcd:
        member.start()
    fleet.wait_for_etcd()
    fleet.history.sightings.append(Sighting(time.monotonic(), time.monotonic(), {"1"}))
    operator.deploy("1")
    for node in fleet.servers + fleet.frontends:
        node.start()
    for node in fleet.servers + fleet.frontends:
        node.wait_ready()
    _wait_until_well(fleet, operator)


def _start_clients(plan, fleet, pins, sent, stop) -> list:
    # Each is one thread's work, and NumPy would start a thread for every core.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    doors, folder = [frontend.door for frontend in fleet.frontends], fleet.folder / "exchanges"
    rate, addresses = plan.queries_per_s / plan.clients, fleet.server_addresses
    clients = [in_process(hostile.run, doors, addresses, random.random(), folder / "hostile", stop)]
    loads = [(load.Client, f"client{index}", rate, count) for index, count in enumerate(sent)]
    # Photos come on top of the queries that the plan asks for.
    loads.append((Photographer, "photos", plan.photos_per_s, CONTEXT.RawValue("q")))
    for kind, name, per_s, count in loads:
        traffic = doors, pins, per_s, random.random(), folder / name, count, stop
        clients.append(in_process(load.run, kind, name, *traffic))
    return clients


def _finale(plan, fleet, faults, operator):
    """Still under load: everything is killed the moment that a deployment is confirmed."""
    serving = _wait_until_well(fleet, operator)
    last = operator.deploy_next()
    faults.kill_everything()
    operator.check_nothing_was_lost(serving)
    _wait_until_well(fleet, operator)
    operator.order(last, "start", "--hold-s", 0)
    if _wait_until_well(fleet, operator) != last:
        operator.breach("nothing lost", f"version {last} could not be rolled out afterwards")

    if plan.thorough:
        faults.lose_etcd_data()
        time.sleep(LONGER_THAN_A_LEASE_S)
        if not all(_answers(frontend.door, last) for frontend in fleet.frontends):
            operator.breach("serves on", "a frontend stopped answering when etcd lost its data")
        operator.deploy(last)
        _wait_until_well(fleet, operator)


def _wait_until_well(fleet, operator) -> str:
    """Until every node is registered, and every frontend answers with the serving version."""

    def all_registered():
        status = operator.status()
        return (status["servers"], status["frontends"]) == (
            len(fleet.servers),
            len(fleet.frontends),
        )

    serving = operator.settle()
    wait_for(all_registered, "every node to be registered")
    for door in (frontend.door for frontend in fleet.frontends):
        wait_for(lambda door=door: _answers(door, serving), f"{door.name} to serve {serving}")
    return serving


def _answers(door, version) -> bool:
    tensor = triton.InferInput("image", [1, 1, 28, 28], "UINT8")
    tensor.set_data_from_numpy(images()[:1])
    tls = {"ssl": True, "ssl_context_factory": lambda **_: door.tls} if door.certificate else {}
    with triton.InferenceServerClient(door.http, **tls) as client:
        try:
            result = client.infer(
                "fashion", [tensor], timeout=10_000_000, parameters={"exact_only": True}
            )
        except InferenceServerException:
            return False
    return result.get_response()["model_version"] == version
