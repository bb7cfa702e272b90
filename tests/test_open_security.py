"""Open bugs of secured fleets."""

import ssl
import time
from contextlib import ExitStack

from clients import connect
from fleets import wait_until
from open_bugs import final_check, open_bug
from secured import Secured


@open_bug("a renewal is checked only for a key that matches")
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
        final_check(shown() == good, "the expired certificate is in use")
