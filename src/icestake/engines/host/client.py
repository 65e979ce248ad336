"""The client's side of `ask`, `submit`, `collect`, `retire`, `replace`, `unblock`, `status` and `handheld`.

A running host names its Unix datagram socket in RUN/control.json. The socket is abstract, so a run folder may have any
path and holds nothing that cannot be copied; the token in that file, which only its owner can read, grants access.
A request is one JSON datagram and is safe to repeat. The reply is `done`, `refused`, or `waiting` with the reason
if it knows one, and how long its rounds really take. After `waiting`, the host answers again as soon as it knows more.
A reply repeats the request's random `call`, since it may come from another socket of the host.
"""

import base64
import json
import os
import select
import socket
import time
import zlib
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from icestake.errors import CollectFirstError, LaterError, UserError
from icestake.files import FINISHED_FILE, STARTING_FILE

CONTROL_FILE = "control.json"
VERSION = 1
DATAGRAM_BYTES = 4096
REPLY_BYTES = 1 << 17
MOST_LISTENING_ROUNDS = 1000
RADIUS_M, MOST_RADIUS_M = 500.0, 2000.0  # that a handheld maps
KEY_BYTES = 128  # what a stake takes
ASK_PATIENCE = (5.0, 1.5)  # by default a client waits for this many seconds or rounds, whichever is longer
SUBMIT_PATIENCE = (20.0, 40.0)
COLLECT_PATIENCE = (300.0, 0.0)
_REFUSALS = {error.exit_code: error for error in (CollectFirstError, LaterError)}
_LAUNCH_S = 2.0  # a host that was launched just now makes its folder within this
_REPEAT_S = (0.02, 0.5)  # the first and the longest pause between requests

Message = dict[str, Any]


class _EndedError(UserError):
    """No host will answer for this folder again."""


def ask(run: Path | str, stake: str, timeout_s: float | None = None) -> Message:
    """The newest estimate of a running stake, from its own process, with the columns of `estimates/`."""
    answer = _call(Path(run), {"verb": "ask", "stake": stake}, timeout_s, ASK_PATIENCE, "no estimate")
    return {"stake": stake, **answer}


def submit(run: Path | str, stake: str, peer: str, range_m: float, key: str, timeout_s: float | None = None) -> None:
    """Hands a running stake a range to `peer`, and returns once the reading is acknowledged.

    Raises `LaterError` if time runs out, and `CollectFirstError` if either stake takes no more before a collection.
    """
    request = {"verb": "submit", "stake": stake, "peer": peer, "range_m": range_m, "key": checked(key)}
    try:
        _call(Path(run), request, timeout_s, SUBMIT_PATIENCE, f"reading {key!r} is not acknowledged")
    except _EndedError as ended:
        from icestake.engines.host.ended import answer_from_record  # loads Arrow, which other calls do not need

        answer_from_record(Path(run), stake, peer, range_m, key, str(ended))


def collect(run: Path | str, timeout_s: float | None = None) -> Message:
    """Collects from the running stakes of every host.

    Counts the `readings` saved, the `stakes` told so, those `absent`, those that `failed`, and the hosts `unreached`.
    """
    return _call(Path(run), {"verb": "collect"}, timeout_s, COLLECT_PATIENCE, "the collection is not complete")


def retire(run: Path | str, hosts: Iterable[int], timeout_s: float | None = None, are_off: bool = False) -> Message:
    """Returns once the other hosts have these hosts' keys and copies. Counts the hosts that are `living`.

    Half of the machines or more are refused, unless the caller vouches that they `are_off` for good.
    """
    request = {"verb": "retire", "hosts": sorted(set(hosts)), "are_off": are_off}
    return _call(Path(run), request, timeout_s, COLLECT_PATIENCE, "the retirement is not complete")


def replace(
    run: Path | str, addresses: Mapping[int, str], rack: str = "", timeout_s: float | None = None, are_off: bool = False
) -> None:
    """Returns once the machines at these addresses, each `host[:port]`, have taken the places of those hosts.

    The old machines may only be cut off, so the caller must vouch that they `are_off` for good.
    """
    request = {"verb": "replace", "hosts": sorted(addresses.items()), "rack": rack, "are_off": are_off}
    _call(Path(run), request, timeout_s, COLLECT_PATIENCE, "the replacement is not complete")


def unblock(run: Path | str, timeout_s: float | None = None) -> None:
    """Accepts that keys which only lost disks knew are free again. Returns once every host votes on new keys."""
    _call(Path(run), {"verb": "unblock"}, timeout_s, COLLECT_PATIENCE, "some keys may still wait")


def hosts(run: Path | str, timeout_s: float | None = None) -> Message:
    """The state of all the hosts, as this one has heard it. It is what `status --json` gives as `cluster`."""
    reply = _call(Path(run), {"verb": "hosts"}, timeout_s, ASK_PATIENCE, "no word of the hosts")
    return json.loads(zlib.decompress(base64.b64decode(reply["packed"])))


def packed(message: Message) -> Message:
    """So that a table of thousands of hosts fits a reply."""
    return {"packed": base64.b64encode(zlib.compress(json.dumps(message).encode(), 1)).decode()}


def may_answer(run: Path) -> bool:
    """Whether the folder's host runs on this machine, if perhaps paused."""
    with suppress(UserError, OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as end:
        if control := _read_control(run):
            end.connect(f"\0{control['socket']}")
            return True
    return False


def handheld(
    run: Path | str,
    x: float,
    y: float,
    rounds: int,
    timeout_s: float | None = None,
    radius_m: float = RADIUS_M,
    way: Sequence[Sequence[float]] = (),
) -> Message:
    """Switches a handheld on at this place for so many rounds. Gives `t_s`, and a `chart` for `visitors.unpacked`.

    It books the `way` through some points, or else a disc.
    """
    request = {"verb": "handheld", "x": x, "y": y, "rounds": rounds, "radius_m": radius_m, "way": list(way)}
    return _call(Path(run), request, timeout_s, (60.0, 2.0 * rounds + 10), "the handheld has no map")


def checked(key: object) -> str:
    if not isinstance(key, str) or not key.isprintable() or not 0 < len(key.encode()) <= KEY_BYTES:
        raise UserError(f"a reading's key must be printable text of 1 to {KEY_BYTES} bytes")
    return key


def _call(run: Path, request: Message, timeout_s: float | None, patience: tuple[float, float], miss: str) -> Message:
    unsettled = UserError if request["verb"] in ("ask", "hosts") else LaterError
    if (control := _read_control(run)) is None:
        until_s = time.monotonic() + _LAUNCH_S
        while (
            unsettled is LaterError
            and not ((run / "run.json").exists() or _may_return(run))
            and time.monotonic() < until_s
        ):
            time.sleep(_REPEAT_S[0])
        raise _absence(run, unsettled)(_not_running(run))
    host, call = f"\0{control['socket']}".encode(), os.urandom(8).hex()
    datagram = json.dumps(request | {"token": control["token"], "call": call}).encode()
    if len(datagram) > DATAGRAM_BYTES:
        raise UserError("name fewer hosts at once" if "hosts" in request else "that stake id is too long to send")
    started_s = repeat_s = time.monotonic()
    pause_s, limit_s = _REPEAT_S[0], patience[0] if timeout_s is None else timeout_s
    cause = ""
    was_sent = False  # then a stake may hold the reading, even if the run has since ended
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as end:
        end.bind("")
        (replies := select.poll()).register(end, select.POLLIN)
        while True:
            now_s, until_s = time.monotonic(), started_s + limit_s
            try:
                if repeat_s <= now_s < until_s:
                    repeat_s, pause_s = now_s + pause_s, min(2 * pause_s, _REPEAT_S[1])
                    with suppress(BlockingIOError):  # a busy host's queue is full, and its replies must still be read
                        end.sendto(datagram, socket.MSG_DONTWAIT, host)
                        was_sent = True
                if not replies.poll(1000 * max(min(repeat_s, until_s) - now_s, 0.0)):
                    if now_s >= until_s:  # only now, since this process too may have been without a core
                        break
                    continue
                text = end.recv(REPLY_BYTES)
            except ConnectionError:
                raise (unsettled if was_sent else _absence(run, unsettled))(f"{miss}: {_not_running(run)}") from None
            if call.encode() not in text:  # any program can send to this socket, and an earlier call may have had it
                continue
            if "done" in (reply := json.loads(text)):
                return reply["done"]
            if "refused" in reply:
                raise _REFUSALS.get(reply.get("exit_code"), UserError)(reply["refused"])
            cause = reply["waiting"] or cause or "the host is too busy to get an answer from the stake"
            if timeout_s is None:
                limit_s = max(limit_s, patience[1] * reply["round_wall_s"])
    advice = ", so try again later" if unsettled is LaterError else ""
    cause = cause or "the host does not answer; it may be paused or overloaded"
    raise unsettled(f"{miss} after {limit_s:.3g} s{advice}: {cause}")


def _read_control(run: Path) -> Message | None:
    try:
        control = json.loads((run / CONTROL_FILE).read_bytes())
    except (FileNotFoundError, NotADirectoryError):
        return None
    except (OSError, ValueError) as error:
        raise UserError(f"{run / CONTROL_FILE} cannot be read: {error}") from None
    if control["version"] != VERSION:
        raise UserError(f"{run} is run by another version of icestake; use that one")
    return control


def _absence(run: Path, unsettled: type[UserError]) -> type[UserError]:
    return unsettled if _may_return(run) else _EndedError if (run / "run.json").exists() else UserError


def _may_return(run: Path) -> bool:
    """Whether the folder's host was killed, or is one that rejoins and has not finished."""
    if (run / STARTING_FILE).exists() and not (run / FINISHED_FILE).exists():
        return True
    with suppress(OSError, ValueError, TypeError):
        if "hosts" in json.loads((run / "run.json").read_bytes()) and not (run / FINISHED_FILE).exists():
            return True
    return (run / CONTROL_FILE).exists()


def _not_running(run: Path) -> str:
    if (run / CONTROL_FILE).exists():
        return f"the host of {run} is not running on this machine; it was killed, or runs elsewhere"
    with suppress(OSError, ValueError, TypeError, KeyError):
        if json.loads((run / "run.json").read_bytes())["spare"]:
            return f"{run} is the folder of a spare that has taken no host's place; give a host's folder"
    if _may_return(run):
        return f"no stakes are running in {run}: its host is starting, or has stopped before the end of the run"
    if (run / "run.json").exists():
        return f"no stakes are running in {run}: the run has ended, or uses --engine sim"
    return f"{run} is not a run folder"
