"""Programs that only Debian packages: found on the PATH, or else unpacked here without root."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path

from fleets import ROOT
from needs import lacking

TOOLS = ROOT / ".tools"


def unpacked(*packages: str) -> Path:
    """A folder with the packages and whatever they need that this machine lacks, as under `/`."""
    if not shutil.which("apt-get"):
        lacking("debian", f"needs {packages[0]}, and there is no apt-get to fetch it with")
    root = TOOLS / packages[0]
    TOOLS.mkdir(exist_ok=True)
    # Tests run in several processes.
    with open(TOOLS / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not root.exists():
            try:
                unpack(packages, root)
            except subprocess.CalledProcessError as error:
                lacking(
                    "debian", f"needs {packages[0]}, which cannot be fetched: {error.stderr[-300:]}"
                )
    return root


def unpack(packages: tuple[str, ...], root: Path):
    lists, draft = TOOLS / "lists", root.with_suffix(".new")
    shutil.rmtree(draft, ignore_errors=True)
    draft.mkdir()
    (lists / "partial").mkdir(parents=True, exist_ok=True)

    def run(*command):
        return subprocess.run(command, cwd=draft, check=True, capture_output=True, text=True).stdout

    apt = ["apt-get", "-o", f"Dir::State::Lists={lists}", "-o", f"Dir::Cache={TOOLS}"]
    run(*apt, "update")
    plan = run(*apt, "install", "--simulate", "--no-install-recommends", *packages).splitlines()
    missing = [line.split()[1] for line in plan if line.startswith("Inst ")]
    run(*apt, "download", *{*packages, *missing})
    for package in draft.glob("*.deb"):
        run("dpkg", "--extract", package, ".")
        package.unlink()
    os.rename(draft, root)


def prometheus_program(name: str) -> str:
    """`prometheus` or `promtool`."""
    return shutil.which(name) or str(unpacked("prometheus") / "usr/bin" / name)


def etcd() -> Path:
    return unpacked("etcd-server") / "usr/bin/etcd"


def heif_encoder() -> tuple[Path, str]:
    """`heif-enc`, and an `LD_LIBRARY_PATH` on which it and tailcut find libheif."""
    root = unpacked("libheif-examples", "libheif1")
    return root / "usr/bin/heif-enc", ":".join({str(path.parent) for path in root.rglob("*.so*")})


def chromium() -> tuple[str, str, dict]:
    """The browser, its driver, and the environment that they need."""
    if (browser := shutil.which("chromium")) and (driver := shutil.which("chromedriver")):
        return browser, driver, dict(os.environ)
    root = unpacked("chromium", "chromium-common", "chromium-driver", "fonts-dejavu-core")
    libraries = {path.parent for path in root.rglob("*.so*")}
    fonts = root / "fonts.conf"
    fonts.write_text(f"<fontconfig><dir>{root}/usr/share/fonts</dir></fontconfig>")
    env = {"LD_LIBRARY_PATH": ":".join(map(str, libraries)), "FONTCONFIG_FILE": str(fonts)}
    return f"{root}/usr/lib/chromium/chromium", f"{root}/usr/bin/chromedriver", os.environ | env


if __name__ == "__main__":
    etcd(), prometheus_program("prometheus"), heif_encoder(), chromium()
