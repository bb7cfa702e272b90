"""Fetches a model's configuration and weights, and nothing else that its repository holds.

The hub's client answers from its cache whenever the hub fails. So it is asked only for the files
of one commit, which are the same wherever they come from.
"""

import re
import sys
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

from huggingface_hub import constants, hf_hub_download, model_info, snapshot_download

from . import CannotExport
from .cache import FILES

SCHEME = "hf://"
# The hub's client waits in `epoll`, which fails on a timeout of 2^31 milliseconds or more.
LONGEST_WAIT_S = 24 * 24 * 3600


def download(address: str, patterns: list[str] = FILES) -> Path:
    """The folder in Hugging Face's own cache for `hf://OWNER/NAME[@REVISION]`."""
    name, _, revision = address.removeprefix(SCHEME).rstrip("/").partition("@")
    for timeout in ("HF_HUB_ETAG_TIMEOUT", "HF_HUB_DOWNLOAD_TIMEOUT"):
        setattr(constants, timeout, min(getattr(constants, timeout), LONGEST_WAIT_S))
    try:
        folder, source = _find(name, revision or "main", patterns)
    except Exception as error:
        raise CannotExport(
            f"it cannot be downloaded: {_with_cause(error)}",
            "write it as hf://OWNER/NAME, check the network, and set HF_TOKEN if it is private. "
            "With HF_HUB_OFFLINE=1, the commit that was last downloaded is used",
        ) from None
    print(f"note: taking commit {folder.name} of {name}, {source}", flush=True)
    return folder


def _with_cause(error: Exception) -> str:
    """The client blames the network for any missing file, and the cause has the status."""
    is_vague = isinstance(error, FileNotFoundError) and error.__cause__
    return str(error.__cause__ if is_vague else error).strip()


def _find(name: str, revision: str, patterns: list[str]) -> tuple[Path, str]:
    """A commit's folder, and who says that the revision means it."""
    if constants.HF_HUB_OFFLINE:
        return _cached(name, revision), "from the cache, since offline mode is set"
    try:
        info = model_info(name, revision=revision, timeout=constants.HF_HUB_ETAG_TIMEOUT)
    except Exception:
        if re.fullmatch("[0-9a-f]{40}", revision):
            with suppress(OSError):
                return _cached(name, revision), "from the cache, since the hub failed"
        raise
    listed = [file.rfilename for file in info.siblings or [] if "/" not in file.rfilename]
    if not info.sha or "config.json" not in listed:
        raise OSError("the hub lists no commit of it with a config.json")
    # The weights come last, so a download that breaks off never looks like a whole model.
    for file in (file for pattern in patterns for file in listed if fnmatchcase(file, pattern)):
        folder = Path(hf_hub_download(name, file, revision=info.sha)).parent
        if folder.name != info.sha:
            raise OSError(f"the hub sent {file} of commit {folder.name}, and not of {info.sha}")
    if revision != info.sha:
        # Offline mode finds the commit here. A cache that is read-only keeps the one that it has.
        with suppress(OSError):
            reference = folder.parents[1] / "refs" / revision
            reference.parent.mkdir(parents=True, exist_ok=True)
            reference.write_text(info.sha)
    return folder, "as the hub has it now"


def _cached(name: str, revision: str) -> Path:
    folder = snapshot_download(name, revision=revision, allow_patterns=FILES, local_files_only=True)
    return Path(folder)


if __name__ == "__main__":
    try:
        download(sys.argv[1])
    except CannotExport as error:
        sys.exit(f"{sys.argv[1]}: {error}")
