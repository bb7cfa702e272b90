"""What happens once, in order, and still under load. Random faults would blur what each proves."""

import asyncio
import io
import itertools
import random
import secrets
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .faults import LONGER_THAN_A_LEASE_S, Faults
from .fleet import Fleet
from .load import Client, Venue
from .models import CRASHES, GIVES_NAN, HANGS, SHADES
from .processes import wait_for
from .record import Absence, Allowance, Exchange
from .releases import Operator, bare_model
from .withdrawals import WITHDRAWAL_S

# The documents say about 4 s from reaching the store, and a node must first reconnect.
CATCH_UP_S = 15
# Good images that are sent along with a harmful one, so that some share its backends.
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
            self.send_harm(image)
        self.try_as_a_stranger()
        with self.faults.stalls():
            self.revoke_a_token()
            self.undeploy_a_model()
        last = self.kill_everything()
        if thorough:
            self.roll_back_unheard()
            with self.faults.stalls():
                self.lose_the_store(last)
                self.restore_the_store()
                self.keep_a_name_through_a_wipe()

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

    def send_harm(self, image: int):
        """Once a second to each frontend in turn, while a supervisor restarts what it harms.

        The drills keep this up for five minutes. Here reports must pass through etcd's roles.
        """
        self.faults.note("harmful input: tagger")
        began, doors, harmed, reasons = time.monotonic(), itertools.cycle(self.doors), [], []
        bystanders = range(BYSTANDERS * image, BYSTANDERS * (image + 1))

        def is_harmless_everywhere() -> bool:
            beside = () if reasons else bystanders
            exchange = self.ask(next(doors), "tagger", image, beside, timeout_us=None)
            time.sleep(1)
            victims = [it for it in self.fleet.backends if "poisoned" in it.output.read_text()]
            harmed.extend(victim.name for victim in victims)
            self.faults.kill(victims, 0)
            reasons.append("harm" if victims else (exchange.error or "an answer").partition(":")[0])
            return bool(harmed) and reasons[-len(self.doors) :] == ["an answer"] * len(self.doors)

        wait_for(is_harmless_everywhere, "every frontend to keep a harmful input from backends")
        self.history.counts["backends lost to harmful inputs"] += len(harmed)
        took_s = time.monotonic() - began
        if len(harmed) > 4 or "quarantined" in reasons:
            self.breach("quarantine", f"in {took_s:.0f} s it harmed {harmed}, and got {reasons}")
        self.wait_until_well()
        healed = time.monotonic()
        self._at_every_door(
            lambda door: self.ask(door, "tagger", images=list(bystanders)).marks,
            "answer the images that were beside a harmful one",
        )
        if (took_s := time.monotonic() - healed) > 60:
            self.breach("quarantine", f"the images beside it were answered after {took_s:.0f} s")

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

    def roll_back_unheard(self):
        """A frontend that is cut off from the store misses a rollback, but its servers do not."""
        operator, frontend = self.operator, self.fleet.frontends[0]
        old, bad = self.wait_until_well(), operator.deploy_next()
        operator.order(bad, "start", "--hold-s", 0)
        self.wait_until_well()
        self.faults.note("cut: frontend", [frontend.name])
        with self.faults.trouble([frontend]):
            frontend.cable.set(deaf=True, mute=True)
            operator.order(old, "rollback")
            if (serving := operator.settle()) != old:
                self.breach("rolls back", f"{serving} serves after a rollback to {old}")
            gone = Absence(operator.digest(bad), "withdrawn", time.monotonic() + WITHDRAWAL_S)
            self.history.absences.append(gone)
            time.sleep(WITHDRAWAL_S)
            for _ in range(10):
                self.ask(frontend.door, timeout_us=None)
                time.sleep(0.3)
            frontend.cable.set()
        self.wait_until_well()

    def lose_the_store(self, serving: str):
        self.faults.lose_etcd_data()
        time.sleep(LONGER_THAN_A_LEASE_S)
        for door, model in itertools.product(self.doors, ["fashion", *self.venue.models]):
            if not (exchange := self.ask(door, model)).marks:
                self.breach("serves on", f"etcd lost its data, and {door.name}: {exchange.error}")
        self._wait_for_orders(["fashion", *self.venue.models])
        self.operator.check_nothing_was_lost(serving)
        self.wait_until_well()

    def _wait_for_orders(self, models: list[str]):
        """The frontends have the admin token, so they put them back by themselves."""

        def are_back():
            status = self.operator.status()
            is_whole = not any("has lost orders" in each for each in status["warnings"])
            return is_whole and set(models) <= {each["name"] for each in status["models"]}

        wait_for(are_back, "etcd to have its orders back")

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
            self.operator.insist("sync", "--restored")
            self.operator.model()
            self.operator.reuse_name(lost)
            self.operator.order(lost, "start", "--hold-s", 0)

    def keep_a_name_through_a_wipe(self):
        before, last = self.operator.model()["current"], self.operator.deploy_next()
        self.operator.order(last, "start", "--hold-s", 0)
        self.wait_until_well()
        with self._unaware(last):
            self.faults.lose_etcd_data()
            self.operator.try_to_reuse_name(last)
            self._wait_for_orders(["fashion"])
            self.operator.order(before, "start", "--hold-s", 0)
            # Past the revision that the nodes last saw, so that they cannot tell by that.
            for _ in range(100):
                self.fleet.etcdctl("put", "/filler", "-")

    @contextmanager
    def _unaware(self, lost: str):
        """A frontend and a rack miss what happens, and must then stop serving the lost version."""
        nodes = [self.fleet.frontends[0], *self.fleet.racks[-1]]
        self.faults.note("cut: a frontend and a rack", (node.name for node in nodes))
        with self.faults.trouble(nodes + self.fleet.etcd):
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
        self._at_every_door(lambda door: self.ask(door).version == serving, "serve")
        self._wait_for(self.venue.models * self.venue.models_open.value)
        return serving

    def _wait_for(self, models):
        for model in models:
            self._at_every_door(
                lambda door, it=model: self.ask(door, it, keep=False, timeout_us=2_000_000).marks,
                f"serve {model}",
            )

    def _at_every_door(self, condition, what: str):
        def wait(door):
            wait_for(lambda: condition(door), f"{door.name} to {what}")

        with ThreadPoolExecutor(len(self.doors)) as threads:
            list(threads.map(wait, self.doors))

    def ask(self, door, model="fashion", image=None, beside=(), keep=True, **changes):
        """Sends a query, with any images `beside` it, and returns its exchange. Those that are
        kept are checked too.
        """
        images = [*beside, len(SHADES) if image is None else image]
        options = {} if image is not None else {"exact_only": True}
        fields = {"pinned": "", "timeout_us": 10_000_000, "model": model, "options": options}
        exchanges = [
            Exchange(
                f"scene-{next(self.numbers)}",
                door.name,
                "http",
                **fields | {"images": [each]} | changes,
            )
            for each in images
        ]

        async def send(client):
            await asyncio.gather(*(client.send(exchange, door) for exchange in exchanges))
            await client.close()

        path = self.fleet.folder / ("exchanges/scenes" if keep else "logs/unchecked")
        asyncio.run(send(Client("scene", self.venue, 0, record := io.BytesIO())))
        # In one write, since several threads ask at once.
        with path.open("ab", buffering=0) as file:
            file.write(record.getvalue())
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
