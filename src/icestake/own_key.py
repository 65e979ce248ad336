"""Tells what this user's icestake wrote from what came with someone else's folder. Only the first may be unpickled."""

import hmac
import logging
import os
import secrets
import tempfile
from contextlib import suppress
from functools import cache
from pathlib import Path

from icestake.files import make_folder, sync_folder

log = logging.getLogger(__name__)

_KEY_BYTES = 32


def key_path() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "icestake", "key")


def signature(*parts: bytes | memoryview) -> bytes:
    code = hmac.new(_key(key_path()), digestmod="sha256")
    for part in parts:
        code.update(part)
    return code.digest()


@cache
def _key(path: Path) -> bytes:
    try:
        if not path.exists():
            _draw(path)
        if len(key := path.read_bytes()) == _KEY_BYTES:
            return key
        cause = "it is damaged; delete it"
    except OSError as error:
        cause = f"{error.strerror}; set XDG_STATE_HOME to a folder of your own"
    log.warning("no later command can use this one's checkpoints or kept work, for want of %s: %s", path, cause)
    return secrets.token_bytes(_KEY_BYTES)


def _draw(path: Path) -> None:
    """Of several processes that draw one at once, the first wins."""
    make_folder(path.parent)
    with tempfile.NamedTemporaryFile(dir=path.parent, buffering=0) as file, suppress(FileExistsError):
        file.write(secrets.token_bytes(_KEY_BYTES))
        os.fsync(file.fileno())
        os.link(file.name, path)
    sync_folder(path.parent)
