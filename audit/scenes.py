"""What happens once, in order, and still under load. Random faults would blur what each proves."""

import asyncio
import itertools
import random
import secrets
import socket
import ssl
import time
from contextlib import contextmanager

from .faults import LONGER_THAN_A_LEASE_S, Faults
from .fleet import Fleet
from .load import Client, Venue
from .models import CRASHES, GIVES_NAN, HANGS, SHADES
from .processes import wait_for
from .record import Absence, Allowance, Exchange
from .releases import Operator, bare_model

# The documents say about 4 s from reaching the store, and a node must first reconnect.
CATCH_UP_S = 15
# Good images that are sent along with a poison, so that some share its backends.
BYSTANDERS = 12


class Scenes:
    def __init__(self, fleet: Fleet, faults: Faults, operator: Operator, venue: Venue):
        self.fleet, self.faults, self.operator, self.venue = fleet, faults, operator, venue
        self.history, self.breach = fleet.history, operator.breach
        self.doors = [frontend.door for frontend in fleet.frontends]
        self.numbers = itertools.count()

    def finale(self, thorough: bool):
        self.wait_until_well()
        self.send_nan()
        for image in (CRASHES, HANGS) if thorough else (CRASHES,):
            self.send_poison(image)
        self.try_as_a_stranger()
        with self.faults.stalls():
            self.revoke_a_token()
            self.undeploy_a_model()
        last = self.kill_everything()
        if thorough:
            with self.faults.stalls():
                self.lose_the_store(last)
                self.restore_the_store()
                self.reuse_a_name_after_a_wipe()

    def go_back_a_release_and_upgrade(self):
        """A rack or a frontend at a time, in any order."""
        batches = self.fleet.racks + [[frontend] for frontend in self.fleet.frontends]
        with self.faults.stalls():
            for to_old in (True, False):
                for nodes in random.sample(batches, len(batches)):
                    self.faults.change_release(nodes, to_old)
                self.wait_until_well()

    def add_the_other_models(self):
        self.operator.deploy_others(self.venue.models)
        self._wait_for(self.venue.models)
        self.venue.models_open.value = True

    def send_nan(self):
        for frontend in self.fleet.frontends:
            for options in ({"exact_only": True}, {}):

                def outcome(door=frontend.door, options=options):
                    exchange = self.ask(door, "tagger", GIVES_NAN, options=options)
                    if exchange.marks:
                        return f"a response marked {exchange.marks.get('kind')}"
                    return exchange.error.startswith("model_failed") and "model_failed"

                said = wait_for(outcome, f"{frontend.name} to judge a NaN")
                # Under `parm` the first answer wins, and that may be the parity's.
                may_be_rebuilt = frontend.policy == "parm" and not options
                if said != "model_failed" and not (may_be_rebuilt and "reconstructed" in said):
                    self.breach("model failed", f"{frontend.name} gave {said} for a NaN")

    def send_poison(self, image: int):
        """Again and again through one frontend, while a supervisor restarts what it harms."""
        self.faults.note("poison: tagger")
        door, harmed, before = self.doors[0], [], self.fleet.frontends[0].stalls_noticed()
        bystanders = range(BYSTANDERS * image, BYSTANDERS * (image + 1))

        def reason() -> str:
            return (self.ask(door, "tagger", image).error or "an answer").partition(":")[0]

        def insist(beside=()) -> str:
            for turn in range(8):
                self.ask(door, "tagger", image, 5, () if turn else beside, timeout_us=None)
                time.sleep(1 if image == HANGS else 0.2)
            return reason()

        def restart_victims():
            victims = [it for it in self.fleet.backends if "poisoned" in it.output.read_text()]
            harmed.extend(victim.name for victim in victims)
            self.faults.kill(victims, 0)
            self.wait_until_well()

        first = insist(bystanders)
        restart_victims()
        wait_for(lambda: reason() == "poison", "a poison's trial")
        restart_victims()
        last = insist()
        restart_victims()
        self.history.counts["backends lost to poison"] += len(set(harmed))
        silences = self.fleet.frontends[0].stalls_noticed() - before
        # Its trial may harm one of the two again.
        if len(set(harmed)) > 2 or len(harmed) > 3:
            self.breach("poison", f"it cost {harmed}, with {silences} stalls noticed")
        if first not in ("quarantined", "poison") or last != "poison":
            self.breach("poison", f"it got {first} at first, and {last} after its trial")
        for each in bystanders:
            wait_for(
                lambda each=each: self.ask(door, "tagger", each).marks,
                f"image {each}, which was beside a poison, to be answered",
            )

    def try_as_a_stranger(self):
        keys = self.fleet.keys
        keys.certify("forged", "operator", authority="stranger")
        for certificate, token in (
            ("operator", None),
            ("server", None),
            ("frontend", None),
            ("operator", keys.tokens["north"]),
            ("forged", keys.admin_token),
        ):
            words = ("undeploy", "quantised", "--force")
            if self.fleet.run(*words, certificate=certificate, token=token)[0]:
                self.breach("strangers", f"the certificate of {certificate} removed a model")
        for certificate in (None, "forged", "frontend"):
            folder = certificate and keys.folder / certificate
            if _is_let_in(self.fleet.server_addresses[0], folder) != (certificate == "frontend"):
                self.breach("strangers", f"a server misjudged the certificate of {certificate}")

    def revoke_a_token(self):
        def all_say(is_known: bool):
            errors = (self.ask(door, tenant="guest", keep=False).error for door in self.doors)
            return all(("unauthenticated" not in (error or "")) == is_known for error in errors)

        self.venue.tokens["guest"] = secrets.token_hex(24)
        self.fleet.keys.write_tokens(guest=self.venue.tokens["guest"])
        wait_for(lambda: all_say(True), "a new token to be accepted")
        self.fleet.keys.write_tokens()
        wait_for(lambda: all_say(False), "a removed token to be refused")

    def undeploy_a_model(self):
        operator, start = self.operator, time.monotonic()
        if self.fleet.run("undeploy", "bare")[0]:
            self.breach("undeploys", "a model that was serving went without --force")
        operator.insist("undeploy", "bare", "--force")
        absence = Absence(operator.digest("bare"), "undeploys", time.monotonic())
        self.history.absences.append(absence)
        for door in self.doors:
            if "unknown_model" not in (said := self.ask(door, "bare").error or "an answer"):
                self.breach("undeploys", f"{door.name} gave {said} after the model had gone")
        if self.fleet.run("deploy", *bare_model(2), "--bundle-store", operator.bundle_store)[0]:
            self.breach("names are final", "an undeployed name was given to other weights")
        time.sleep(1)
        absence.end = time.monotonic()
        operator.deploy_bare()
        self._wait_for(["bare"])
        unknown = "unknown_model", "unknown_version"
        self.history.allowances.append(Allowance(unknown, start, time.monotonic(), "bare"))

    def kill_everything(self) -> str:
        """The moment that a deployment is confirmed."""
        serving = self.wait_until_well()
        last = self.operator.deploy_next()
        self.faults.kill_everything()
        self.operator.check_nothing_was_lost(serving)
        self.wait_until_well()
        self.operator.order(last, "start", "--hold-s", 0)
        if self.wait_until_well() != last:
            self.breach("nothing lost", f"version {last} could not be rolled out afterwards")
        return last

    def lose_the_store(self, serving: str):
        self.faults.lose_etcd_data()
        time.sleep(LONGER_THAN_A_LEASE_S)
        for door, model in itertools.product(self.doors, ["fashion", *self.venue.models]):
            if not (exchange := self.ask(door, model)).marks:
                self.breach("serves on", f"etcd lost its data, and {door.name}: {exchange.error}")
        self.operator.deploy(serving)
        self.operator.deploy_others(self.venue.models)
        self.wait_until_well()

    def restore_the_store(self):
        """To before a version, whose name then goes to other weights."""
        snapshot = self.fleet.folder / "snapshot"
        save = ("snapshot", "save", snapshot)
        wait_for(lambda: self.fleet.etcdctl(*save, members=slice(1))[0], "a snapshot")
        before, lost = self.operator.model()["current"], self.operator.deploy_next()
        self.operator.order(lost, "start", "--hold-s", 0)
        self.wait_until_well()
        with self._unaware(lost):
            self.operator.expect(before)
            self.faults.lose_etcd_data(snapshot)
            self.operator.model()
            self.operator.reuse_name(lost)
            self.operator.order(lost, "start", "--hold-s", 0)

    def reuse_a_name_after_a_wipe(self):
        lost = self.operator.deploy_next()
        self.operator.order(lost, "start", "--hold-s", 0)
        self.wait_until_well()
        with self._unaware(lost):
            self.faults.lose_etcd_data()
            self.operator.reuse_name(lost)
            self.operator.deploy_others(self.venue.models)
            # Past the revision that the nodes last saw, so that they cannot tell by that.
            for _ in range(100):
                self.fleet.etcdctl("put", "/filler", "-")

    @contextmanager
    def _unaware(self, lost: str):
        """A frontend and a rack miss what happens, and must then stop serving the lost version."""
        nodes = [self.fleet.frontends[0], *self.fleet.racks[-1]]
        self.faults.note("cut: a frontend and a rack", (node.name for node in nodes))
        for node in nodes:
            node.cable.set(deaf=True, mute=True)
        yield
        for node in nodes:
            node.cable.set()
        time.sleep(CATCH_UP_S)
        self.history.absences.append(
            Absence(self.operator.digest(lost), "catches up", time.monotonic())
        )
        time.sleep(3)
        self.wait_until_well()

    def wait_until_well(self) -> str:
        """Until every node is registered, and every frontend answers with the serving version."""

        def all_registered():
            status, fleet = self.operator.status(), self.fleet
            return (status["servers"], status["frontends"]) == (len(fleet.servers), len(self.doors))

        serving = self.operator.settle()
        wait_for(all_registered, "every node to be registered")
        for door in self.doors:
            wait_for(lambda door=door: self.ask(door).version == serving, f"{door.name} to serve")
        self._wait_for(self.venue.models * self.venue.models_open.value)
        return serving

    def _wait_for(self, models):
        for door, model in itertools.product(self.doors, models):
            wait_for(
                lambda door=door, model=model: (
                    self.ask(door, model, keep=False, timeout_us=2_000_000).marks
                ),
                f"{door.name} to serve {model}",
            )

    def ask(self, door, model="fashion", image=None, times=1, beside=(), keep=True, **changes):
        """Sends a query so many times at once, with any images `beside` it, and returns its last
        exchange. Those kept are checked too.
        """
        images = [*beside, *[len(SHADES) if image is None else image] * times]
        options = {} if image is not None else {"exact_only": True}
        fields = {"pinned": "", "timeout_us": 10_000_000, "model": model, "options": options}
        exchanges = [
            Exchange(f"scene-{next(self.numbers)}", door.name, "http", [each], **fields | changes)
            for each in images
        ]

        async def send(client):
            await asyncio.gather(*(client.send(exchange, door) for exchange in exchanges))
            await client.close()

        path = self.fleet.folder / ("exchanges/scenes" if keep else "logs/unchecked")
        with path.open("ab") as file:
            asyncio.run(send(Client("scene", self.venue, 0, file)))
        return exchanges[-1]


def _is_let_in(address, certificate) -> bool:
    """In TLS 1.3 a client hears that it was turned away only when it reads."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if certificate:
        context.load_cert_chain(certificate / "tls.crt", certificate / "tls.key")
    try:
        with context.wrap_socket(socket.create_connection(address, timeout=30)) as connection:
            connection.sendall(bytes(100))
            connection.recv(1)
    except ssl.SSLError as error:
        return "ALERT" not in str(error)
    except OSError:
        pass
    return True
