"""Fetches a model's configuration and weights, and nothing else that its repository holds."""

import sys
from pathlib import Path

from huggingface_hub import constants, snapshot_download

from . import CannotExport
from .cache import FILES

SCHEME = "hf://"
# The hub's client waits in `epoll`, which fails on a timeout of 2^31 milliseconds or more.
LONGEST_WAIT_S = 24 * 24 * 3600


def download(address: str) -> Path:
    """The folder in Hugging Face's own cache for `hf://OWNER/NAME[@REVISION]`."""
    name, _, revision = address.removeprefix(SCHEME).rstrip("/").partition("@")
    for timeout in ("HF_HUB_ETAG_TIMEOUT", "HF_HUB_DOWNLOAD_TIMEOUT"):
        setattr(constants, timeout, min(getattr(constants, timeout), LONGEST_WAIT_S))
    try:
        return Path(snapshot_download(name, revision=revision or None, allow_patterns=FILES))
    except Exception as error:
        raise CannotExport(
            f"it cannot be downloaded: {error}",
            "write it as hf://OWNER/NAME, check the network, and set HF_TOKEN if it is private",
        ) from None


if __name__ == "__main__":
    try:
        download(sys.argv[1])
    except CannotExport as error:
        sys.exit(f"{sys.argv[1]}: {error}")
