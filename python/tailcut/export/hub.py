"""Fetches a model's configuration and weights, and nothing else that its repository holds."""

from pathlib import Path

from huggingface_hub import snapshot_download

from . import CannotExport
from .cache import FILES

SCHEME = "hf://"


def download(address: str) -> Path:
    """The folder in Hugging Face's own cache for `hf://OWNER/NAME[@REVISION]`."""
    name, _, revision = address.removeprefix(SCHEME).rstrip("/").partition("@")
    try:
        return Path(snapshot_download(name, revision=revision or None, allow_patterns=FILES))
    except Exception as error:
        raise CannotExport(
            f"it cannot be downloaded: {error}",
            "write it as hf://OWNER/NAME, check the network, and set HF_TOKEN if it is private",
        ) from None
