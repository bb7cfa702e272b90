"""A certificate that runs out while its frontend serves."""

from contextlib import ExitStack

from fleets import TAILCUT, wait_until
from monitoring import metric
from secured import Secured

AUTHORITY = """
[ca]
default_ca = ours
[ours]
database = index
new_certs_dir = .
rand_serial = yes
default_md = sha256
copy_extensions = copy
policy = names
[names]
commonName = supplied
"""
FOR_SOME_SECONDS = """
: > index
openssl req -new -key edge/tls.key -subj /CN=tailcut -addext subjectAltName=DNS:a -out request
openssl ca -batch -notext -config ca.cnf -cert ca.crt -keyfile ca.key -in request -out short.crt \\
    -enddate "$(date -u -d '{} seconds' +%Y%m%d%H%M%SZ)"
cp short.crt edge/tls.crt
"""


def test_the_check_fails_until_an_expired_certificate_is_renewed(tmp_path):
    def check():
        return fleet.run(TAILCUT, "status", "--check", "--cluster-tls=operator")

    def is_reported():
        return metric(fleet.frontend["metrics"], "tailcut_certificate_expired")

    def has_run_out():
        return fleet.run("openssl", "verify", "-CAfile", "ca.crt", "short.crt").returncode

    with ExitStack() as stack:
        fleet = Secured(tmp_path, stack)
        (tmp_path / "ca.cnf").write_text(AUTHORITY)
        fleet.shell("cp edge/tls.crt long.crt")
        assert not is_reported()
        # A frontend that reads one too late keeps its old one.
        for seconds in [4, 15, 45]:
            fleet.shell(FOR_SOME_SECONDS.format(seconds))
            wait_until(has_run_out, "its last second")
            fleet.shell("sleep 1")
            if is_reported():
                break
        wait_until(lambda: "has expired" in check().stderr, "the check to fail")
        assert is_reported()
        fleet.shell("cp long.crt edge/tls.crt")
        wait_until(lambda: not check().returncode, "the check to pass")
