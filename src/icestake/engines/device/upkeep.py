"""A running stake puts back its lock, its socket and its disk, if they are removed or replaced by copies."""

import logging
import socket
from contextlib import ExitStack, suppress

from icestake.engines.device import control_socket
from icestake.engines.device.config import Config
from icestake.errors import UserError
from icestake.stake.ledger.disk import DiskError
from icestake.storage.sqlite import SqliteDisk

log = logging.getLogger(__name__)


def first_listener(stack: ExitStack, config: Config) -> socket.socket:
    """If the folder takes no socket, one that nobody can reach stands in until `put_back` succeeds."""
    try:
        return stack.enter_context(control_socket.listening(config.disk))
    except OSError as error:
        log.warning("cannot make its socket in %s: %s; the stake keeps trying", config.disk.parent, error.strerror)
        unreachable, _ = map(stack.enter_context, socket.socketpair())
        return unreachable


def put_back(stack: ExitStack, config: Config, disk: SqliteDisk) -> socket.socket | None:
    """The new listener, if one was needed. What fails is tried again at the next call."""
    with suppress(UserError, OSError, DiskError):
        disk.keep_in_place()  # and its lock, without which this raises
        if not control_socket.is_there(config.disk):
            return stack.enter_context(control_socket.listening(config.disk))
    return None
