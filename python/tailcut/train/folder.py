"""The folder that `--out` names. Training replaces and removes only what it can tell is its own.

A checkpoint is known by its content. All else is written in a subfolder of ours, and moves out of
it once the bundle is whole, to names that nothing has.
"""

import errno
import fcntl
import os
import shutil
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .copies import is_url
from .errors import Unusable

MANIFEST_FILE = "manifest.json"
DRAFTS = ".tailcut-drafts"
LOCK = "lock"
ADOPTED = "checkpoints"
"""Lists those that this run began or resumed. Any other is another run's work."""
FROM_SCRATCH = "checkpoint.pt"
OF_OWN_WEIGHTS = ("stem.pt", "tuning.pt", "stem-tuning.pt")
CHECKPOINTS = (FROM_SCRATCH, *OF_OWN_WEIGHTS)
CHECKPOINT_KEYS = (b"plan", b"spent", b"batches", b"learner", b"settings", b"preprocessing")
"""Every release has saved these."""


def check_free(out: Path) -> None:
    """Refuses a folder that holds anything but an unfinished run."""
    if is_url(out):
        raise Unusable("a bundle is not written to S3", "pass `--out` a folder, and then deploy it")
    if os.path.lexists(out / MANIFEST_FILE):
        raise Unusable(
            f"`{out}` already holds a bundle, and a bundle never changes",
            "pass another `--out`, or delete that folder",
        )
    if not out.is_dir() or (_belongs(out / DRAFTS) and (out / DRAFTS / MANIFEST_FILE).exists()):
        return
    if others := sorted(path.name for path in out.iterdir() if not _belongs(path)):
        more = f" and {len(others) - 1} more" if others[1:] else ""
        raise Unusable(
            f"`{out}` holds `{others[0]}`{more}, which training cannot tell to be its own",
            f"pass a new or empty folder as `--out`, such as `{out / 'bundle'}`. To carry on an "
            "unfinished run, move all but its checkpoints away",
        )


def _belongs(path: Path) -> bool:
    if path.name in (DRAFTS, "lost+found"):
        return path.is_dir() and not path.is_symlink()
    # Earlier releases could leave half a checkpoint beside the last whole one. We leave it too.
    whole = path.with_suffix(".pt") if path.suffix == ".draft" else path
    return whole.name in CHECKPOINTS and is_checkpoint(whole)


def is_checkpoint(path: Path) -> bool:
    """Whether training wrote it. This unpickles nothing, and needs no PyTorch."""
    if path.is_symlink() or not path.is_file():
        return False
    try:
        with zipfile.ZipFile(path) as archive:
            [name] = (name for name in archive.namelist() if name.endswith("/data.pkl"))
            state = archive.read(name)
    except (OSError, ValueError, zipfile.BadZipFile):
        return False
    return all(b"X" + len(key).to_bytes(4, "little") + key in state for key in CHECKPOINT_KEYS)


@contextmanager
def claimed(out: Path) -> Iterator[None]:
    """Keeps other runs out of the folder, and gives this one a place for its drafts."""
    drafts = out / DRAFTS
    try:
        drafts.mkdir(parents=True, exist_ok=True)
        lock = (drafts / LOCK).open("a")
    except OSError as error:
        raise Unusable(f"cannot write to `{out}`: {error}", "pass another `--out`") from None
    with lock:
        try:
            # Unlike `flock`, this is not inherited by workers, which could outlive a killed run.
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            # Any other error is that of a file system without locks.
            if error.errno in (errno.EACCES, errno.EAGAIN):
                problem = f"another run is writing to `{out}`"
                raise Unusable(problem, "wait for it, or pass another `--out`") from None
        try:
            if (drafts / MANIFEST_FILE).exists():
                _move_out(out)
            check_free(out)
            for stale in set(drafts.iterdir()) - {drafts / LOCK}:
                stale.unlink()
            yield
        finally:
            if not (drafts / MANIFEST_FILE).exists():
                shutil.rmtree(drafts, ignore_errors=True)


def adopt(checkpoint: Path) -> None:
    """Has it deleted once the bundle is whole. On a full disk, it may be left behind."""
    with suppress(OSError), (checkpoint.parent / DRAFTS / ADOPTED).open("a") as adopted:
        print(checkpoint.name, file=adopted)


def keep_checkpoints(out: Path) -> None:
    """For a run whose bundle will not hold what they have learned."""
    (out / DRAFTS / ADOPTED).unlink(missing_ok=True)


def publish(out: Path, files: dict[str, bytes], manifest: bytes) -> None:
    """Writes a bundle. A run that is killed meanwhile leaves none, or one to be moved out."""
    drafts = out / DRAFTS
    for name, content in (files | {"manifest.draft": manifest}).items():
        with (drafts / name).open("wb") as handle:
            handle.write(content)
            handle.flush()
            os.fsync(handle.fileno())
    (drafts / "manifest.draft").rename(drafts / MANIFEST_FILE)
    _move_out(out)


def _move_out(out: Path) -> None:
    drafts = out / DRAFTS
    names = sorted({path.name for path in drafts.iterdir()} - {LOCK, ADOPTED, MANIFEST_FILE})
    for name in [*names, MANIFEST_FILE]:
        if os.path.lexists(out / name):
            raise Unusable(
                f"`{out / name}` has appeared since training began, and is in the bundle's way",
                "move it away and run the same command, which puts the finished bundle in place",
            )
    # The manifest goes last: a folder that has one is a whole bundle.
    for name in [*names, MANIFEST_FILE]:
        (drafts / name).rename(out / name)
        _sync(out)
    _sync(out.resolve().parent)
    adopted = (drafts / ADOPTED).read_text().split() if (drafts / ADOPTED).exists() else []
    for path in (out / name for name in CHECKPOINTS if name in adopted):
        if is_checkpoint(path):
            path.unlink()


def _sync(folder: Path) -> None:
    try:
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        # Some file systems cannot sync a folder, and a parent may not be ours to read.
        if error.errno not in (errno.EINVAL, errno.ENOTSUP, errno.EACCES):
            raise
