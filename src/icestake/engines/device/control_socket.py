"""How an operator reaches a running stake: one line of JSON each way, over a Unix socket beside its disk."""

import json
import os
import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from icestake.errors import LaterError, UserError

Message = dict[str, Any]

_CLIENT_S = 2.0  # the longest that a client may keep the stake waiting
_STAKE_S = 120.0


@contextmanager
def _socket_name(disk: Path) -> Iterator[str]:
    """A socket's name holds 107 bytes, so the folder is named by a descriptor."""
    folder = os.open(disk.parent, os.O_PATH)
    try:
        yield f"/proc/self/fd/{folder}/{disk.stem}.socket"
    finally:
        os.close(folder)


@contextmanager
def listening(disk: Path) -> Iterator[socket.socket]:
    """Only for the holder of the disk's lock. Only its user may connect."""
    with _socket_name(disk) as name, socket.socket(socket.AF_UNIX) as listener:
        Path(name).unlink(missing_ok=True)
        listener.bind(name)
        os.chmod(name, 0o600)
        listener.listen()
        listener.setblocking(False)
        try:
            yield listener
        finally:
            with suppress(OSError):
                Path(name).unlink()


def is_there(disk: Path) -> bool:
    """Whether a process listens under the socket's name. A copy of the folder may have the name alone."""
    try:
        with _socket_name(disk) as name, socket.socket(socket.AF_UNIX) as probe:
            probe.setblocking(False)
            probe.connect(name)
    except BlockingIOError:  # clients are queueing
        return True
    except OSError:
        return False
    return True


def serve_one(listener: socket.socket, answer: Callable[[Message], Message]) -> None:
    with suppress(OSError, ValueError), listener.accept()[0] as client:
        client.settimeout(_CLIENT_S)
        with client.makefile("rb") as file:
            request = json.loads(file.readline())
        client.sendall(json.dumps(answer(request)).encode() + b"\n")


def request(disk: Path, **message: object) -> Message:
    try:
        with _socket_name(disk) as name, socket.socket(socket.AF_UNIX) as stake:
            stake.settimeout(_STAKE_S)
            stake.connect(name)
            stake.sendall(json.dumps(message).encode() + b"\n")
            with stake.makefile("rb") as file:
                answer = json.loads(file.readline())
    except PermissionError as error:
        raise UserError(f"only the stake's own user or root may reach it in {disk.parent}") from error
    except (FileNotFoundError, ConnectionRefusedError) as error:
        raise LaterError(f"no stake is running on {disk}, or it is still starting") from error
    except (OSError, ValueError) as error:
        raise LaterError(f"the stake on {disk} did not answer; try again") from error
    if "problem" in answer:
        raise LaterError(answer["problem"])
    return answer
