"""A running stake puts back what is removed from its folder: its lock, its socket and its disk."""

import os
import socket
from contextlib import ExitStack, suppress

from icestake.engines.device import hatch
from icestake.engines.device.config import Config
from icestake.engines.device.disk import lock_file, locked
from icestake.errors import UserError
from icestake.stake.ledger.disk import DiskError
from icestake.storage.sqlite import SqliteDisk


def put_back(stack: ExitStack, config: Config, disk: SqliteDisk) -> socket.socket | None:
    """The new listener, if one was needed. What fails is tried again at the next call."""
    with suppress(UserError, OSError, DiskError):
        if not os.path.exists(lock_file(config)):
            stack.enter_context(locked(config))
        disk.keep_in_place()
        if not hatch.is_there(disk.path):
            return stack.enter_context(hatch.listening(disk.path))
    return None
