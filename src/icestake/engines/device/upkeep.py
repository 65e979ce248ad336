"""A running stake puts back its lock, its socket and its disk, if they are removed or replaced by copies."""

import socket
from contextlib import ExitStack, suppress

from icestake.engines.device import control_socket
from icestake.engines.device.config import Config
from icestake.errors import UserError
from icestake.stake.ledger.disk import DiskError
from icestake.storage.sqlite import SqliteDisk


def put_back(stack: ExitStack, config: Config, disk: SqliteDisk) -> socket.socket | None:
    """The new listener, if one was needed. What fails is tried again at the next call."""
    with suppress(UserError, OSError, DiskError):
        disk.keep_in_place()  # and its lock, without which this raises
        if not control_socket.is_there(config.disk):
            return stack.enter_context(control_socket.listening(config.disk))
    return None
