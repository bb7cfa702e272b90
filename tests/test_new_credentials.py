"""Certificates, tokens and roles change under a secured fleet."""

import ssl
import time
from contextlib import ExitStack

from clients import connect
from fleets import SECOND, TAILCUT, wait_until
from secured import CERTIFICATES, Secured


def test_an_expired_certificate_does_not_replace_a_good_one(tmp_path):
    def renew(days: int) -> bytes:
        fleet.shell(
            "openssl req -new -key edge/tls.key -subj /CN=renewed -out renewed.csr "
            "-addext subjectAltName=IP:127.0.0.1\n"
            "openssl x509 -req -in renewed.csr -copy_extensions copy "
            f"-CA ca.crt -CAkey ca.key -days {days} -out renewed"
        )
        installed = (tmp_path / "renewed").replace(tmp_path / "edge/tls.crt")
        return ssl.PEM_cert_to_DER_cert(installed.read_text())

    def shown() -> bytes:
        with onlooker.wrap_socket(connect(fleet.frontend["http"])) as connection:
            return connection.getpeercert(binary_form=True)

    onlooker = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    onlooker.check_hostname, onlooker.verify_mode = False, ssl.CERT_NONE
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        good = renew(days=30)
        wait_until(lambda: shown() == good, "the sound renewal")
        renew(days=-1)
        enough = time.monotonic() + 15
        while shown() == good and time.monotonic() < enough:
            time.sleep(0.2)
        assert shown() == good


def roll_out_the_second_version(fleet, images):
    fleet.admin("deploy", SECOND)
    fleet.admin("rollout", "start", "2", "--hold-s=0")
    reply = fleet.infer("http", images[:1], fleet.tokens["photos"])
    assert reply.get_response()["model_version"] == "2"


def restart_etcd(fleet):
    fleet.etcd.kill()
    fleet.etcd.wait()
    fleet.start_etcd()


def test_a_frontend_that_holds_a_replaced_admin_token_still_follows_the_store(tmp_path, images):
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        fleet.environment["TAILCUT_ADMIN_TOKEN"] = fleet.admin_token
        fleet.frontend = fleet.start_frontend()
        fleet.admin_token = fleet.admin_token[::-1]
        fleet.shell(
            f"echo {fleet.admin_token} | etcdctl --cacert=ca.crt --cert=root/tls.crt "
            "--key=root/tls.key user passwd tailcut-admin --interactive=false"
        )
        restart_etcd(fleet)
        roll_out_the_second_version(fleet, images)


def test_orders_work_while_the_authority_is_being_replaced(tmp_path, images):
    holders = "for it in etcd server frontend operator root edge"
    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        names = f"ETCD_NAMES=IP:{fleet.etcd_host} FRONTEND_NAMES=IP:127.0.0.1"
        fleet.shell(f"{names}\nmkdir new; cd new\n{CERTIFICATES.replace('tailcut-ca', 'next-ca')}")
        fleet.shell(f"cat new/ca.crt >>ca.crt; {holders}; do cp ca.crt $it; done")
        restart_etcd(fleet)
        fleet.shell(f"{holders}; do cp new/$it/tls.* $it; done")
        roll_out_the_second_version(fleet, images)


def test_a_node_does_not_join_an_etcd_that_enforces_no_roles(tmp_path):
    with ExitStack() as stack, (tmp_path / "log").open("w") as log:
        fleet = Secured(tmp_path, stack)
        assert fleet.etcdctl("root", "auth", "disable").returncode == 0
        flags = ["--listen=127.0.0.1:0", "--cluster-tls=server"]
        fleet.spawn(TAILCUT, "server", *flags, stdout=log, stderr=log)
        said = (tmp_path / "log").read_text
        wait_until(lambda: "set up its roles" in said() or '"address"' in said(), "its verdict")
        assert '"address"' not in said()
        assert fleet.etcdctl("root", "auth", "enable").returncode == 0
        wait_until(lambda: '"address"' in said(), "it to join")
