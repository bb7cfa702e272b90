"""Certificates, tokens and etcd's roles, made as docs/security.md says."""

import secrets
import shutil
import subprocess
from pathlib import Path

from .plan import TENANTS
from .processes import PIPES

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
# For each folder: its common name, its uses, and its name unless that is the fleet's address.
CERTIFICATES = {
    "etcd": ("etcd", "serverAuth,clientAuth", None),
    "edge": ("tailcut", "serverAuth", None),
    "server": ("tailcut-server", "serverAuth,clientAuth", "DNS:server.tailcut"),
    "frontend": ("tailcut-frontend", "clientAuth", "DNS:frontend.tailcut"),
    "operator": ("tailcut-operator", "clientAuth", "DNS:operator.tailcut"),
    "root": ("root", "clientAuth", "DNS:root.tailcut"),
}


class Keys:
    def __init__(self, folder: Path, host: str):
        self.folder, self.host = folder, host
        self.admin_token = secrets.token_hex(24)
        self.tokens = {tenant: secrets.token_hex(24) for tenant in TENANTS}
        folder.mkdir()
        self.write_tokens()
        for authority in ("ca", "stranger"):
            self._openssl(
                f"-subj /CN=tailcut-ca -keyout {authority}.key -out {authority}.crt"
                " -addext keyUsage=critical,keyCertSign"
            )
        for kind in CERTIFICATES:
            self.certify(kind, kind)

    def certify(self, name: str, kind: str, authority="ca") -> Path:
        common_name, uses, names = CERTIFICATES[kind]
        (self.folder / name).mkdir(exist_ok=True)
        shutil.copy(self.folder / "ca.crt", self.folder / name)
        self._openssl(
            f"-subj /CN={common_name} -CA {authority}.crt -CAkey {authority}.key"
            f" -keyout {name}/tls.key -out {name}/tls.crt"
            f" -addext basicConstraints=critical,CA:FALSE -addext extendedKeyUsage={uses}"
            f" -addext subjectAltName={names or 'IP:' + self.host}"
        )
        return self.folder / name

    def write_tokens(self, **more: str):
        lines = [f"{tenant} {token}\n" for tenant, token in (self.tokens | more).items()]
        (self.folder / "tokens.new").write_text("".join(lines))
        (self.folder / "tokens.new").replace(self.folder / "tokens")

    def roles(self) -> list[str]:
        """The commands for etcdctl."""
        writes = {"root": [], "tailcut-operator": [], "tailcut-admin": [""]}
        for kind in ("server", "frontend"):
            writes[f"tailcut-{kind}"] = [f"members/{kind}-", f"reports/{kind}-"]
        commands = []
        for user, prefixes in writes.items():
            password = self.admin_token if user == "tailcut-admin" else secrets.token_hex(24)
            commands += [f"user add {user}:{password}", f"role add {user}"]
            commands.append(f"user grant-role {user} {user}")
            allow = f"role grant-permission {user} --prefix"
            commands.append(f"{allow} read /tailcut/")
            commands += [f"{allow} readwrite /tailcut/{prefix}" for prefix in prefixes]
        return [*commands, "auth enable"]

    def _openssl(self, words: str):
        command = f"openssl req -x509 {NEW_KEY} {words}".split()
        subprocess.run(command, cwd=self.folder, check=True, **PIPES)
