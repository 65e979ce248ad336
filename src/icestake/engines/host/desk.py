"""The host's side of `ask` and `submit`: it passes each request to the stake's emulator, or to the stake's host."""

import hmac
import itertools
import json
import math
import os
import secrets
import socket
import struct
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from icestake.engines.host import client
from icestake.engines.host.ack_log import Ack
from icestake.engines.host.acks import Acknowledgements, meaning
from icestake.engines.host.channel import Loop
from icestake.engines.host.client import Message
from icestake.engines.host.keys import Keys
from icestake.engines.host.network import Network
from icestake.engines.host.pace import STALE_ROUNDS
from icestake.engines.host.packets import Kind
from icestake.engines.host.share import Share
from icestake.errors import UserError
from icestake.files import write_whole
from icestake.stake.ports import Ellipse, Estimate, Reading

_MAX_TICKETS = 10_000
_READS_AT_ONCE = 64
_SILENT_S = 1.5
_STALE_S = 3.0
_TICKET = struct.Struct("<Q")
_REQUEST = struct.Struct("<QIId")  # ticket, stake, peer, range; then the key
_TEXT_LETTERS = 180  # so that any reply fits a packet


class Request(NamedTuple):
    """A `submit`, or without a key an `ask`. Stakes are rows."""

    stake: int
    peer: int = 0
    range_m: float = 0.0
    key: str = ""


Reply = Callable[[Message], None]


class Desk:
    def __init__(
        self,
        share: Share,
        loop: Loop,
        network: Network | None,
        acks: Acknowledgements,
        disks: Path,
        send: Callable[..., None],
    ) -> None:
        self.closed_because = "the stakes are still starting"
        self.round_wall_s = share.round_wall_s
        self._share, self._network, self._acks, self._send = share, network, acks, send
        self._ids = share.scenario.stakes.ids
        self._numbers = itertools.count(secrets.randbits(62))  # no reply to an earlier life can match
        self._tickets: dict[int, tuple[Request, Reply]] = {}
        self._keys = Keys(network, disks)
        self._token, name = secrets.token_hex(16), f"icestake-{secrets.token_hex(8)}"
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.bind(f"\0{name}")
        loop.watch(self._socket.fileno(), self._read)
        if network:
            network.handlers |= {Kind.REQUEST: self._relayed_here, Kind.REPLY: self._relayed_back}
        self._control = share.out / client.CONTROL_FILE
        control = {"version": client.VERSION, "socket": name, "token": self._token, "pid": os.getpid()}
        write_whole(self._control, json.dumps(control).encode(), mode=0o600)

    def close(self) -> None:
        self._control.unlink(missing_ok=True)
        self._socket.close()
        self._keys.close()

    def absent(self, ticket: int, why: str) -> None:
        if held := self._tickets.pop(ticket, None):
            held[1]({"waiting": f"stake {self._name(held[0].stake)} {why}"})

    def answered(self, ticket: int, t_s: float | None, row: tuple[Any, ...] | None, pid: int) -> None:
        if t_s is None or row is None:
            self.absent(ticket, "has not published since it started or resumed")
        elif self._is_stale(t_s):
            self.absent(ticket, "has no recent estimate: its host was paused, or is overloaded")
        elif held := self._tickets.pop(ticket, None):
            estimate = Estimate._make(row)
            region = [Ellipse._make(map(float, ellipse))._asdict() for ellipse in estimate.region]
            numbers = dict(zip(Estimate._fields[1:-1], map(float, estimate[1:-1]), strict=True))
            answer = {"t_s": t_s, "epoch": int(estimate.epoch), **numbers, "region": region}
            held[1]({"done": answer | {"host": self._share.index, "pid": pid}})

    def submitted(self, ticket: int, t_s: float, reading: tuple[Any, ...] | None, refusal: str) -> None:
        if not (held := self._tickets.pop(ticket, None)):
            return
        request, reply = held
        stake, peer = self._name(request.stake), self._name(request.peer)
        if refusal:
            reply({"refused": f"stake {stake}: {refusal}"})
        elif reading is None:
            reply({"waiting": f"stake {stake} has no word that {peer} has stored it; is {peer} running and in range?"})
        elif self._acks.is_released(Ack(t_s, self._address(request.stake), Reading._make(reading))):
            reply({"done": {}})
        else:
            reply({"waiting": "both stakes have stored it, but no second machine has answered to keep a copy"})

    def _is_stale(self, t_s: float) -> bool:
        """Whether the other machines' time has moved on, as it has for a host that has only just thawed."""
        share = self._share
        if share.start_at is None or share.speedup is None:
            return False
        age_s = time.time() - share.start_at - t_s / share.speedup
        return age_s > max(STALE_ROUNDS * share.round_wall_s, _STALE_S)

    def _read(self, _: int) -> None:
        for _ in range(_READS_AT_ONCE):
            try:
                datagram, source = self._socket.recvfrom(client.DATAGRAM_BYTES)
            except OSError:
                return
            with suppress(ValueError, TypeError, KeyError, RecursionError, OverflowError):
                message = json.loads(datagram)
                if source and hmac.compare_digest(message["token"], self._token):
                    reply = partial(self._reply_here, source)
                    try:
                        self._take(self._parse(message), reply)
                    except UserError as error:
                        reply({"refused": str(error)})

    def _parse(self, message: Message) -> Request:
        stake = self._row(message["stake"])
        if message["verb"] == "ask":
            return Request(stake)
        request = Request(stake, self._row(message["peer"]), float(message["range_m"]), client.checked(message["key"]))
        if request.peer == stake:
            raise UserError("a range needs two different stakes")
        if not math.isfinite(request.range_m):
            raise UserError("the range must be a finite number of metres")
        return request

    def _take(self, request: Request, reply: Reply) -> None:
        host = int(self._share.host_of[request.stake])
        if self._network and host != self._share.index:
            body = _REQUEST.pack(self._ticket(request, reply), *request[:3]) + request.key.encode()
            self._network.send(host, Kind.REQUEST, body)
            if self._network.silent_s(host) > _SILENT_S:
                reply({"waiting": f"host {host} ({self._share.hosts[host]}), which runs the stake, does not answer"})
        elif self.closed_because:
            reply({"waiting": self.closed_because})
        elif request.key and (objection := self._objection_to_key(request)):
            reply(objection)
        else:
            reading = (request.key, self._address(request.peer), request.range_m) if request.key else None
            self._send(
                self._share.owners[request.stake], "request", self._ticket(request, reply), request.stake, reading
            )

    def _objection_to_key(self, request: Request) -> Message | None:
        wanted = meaning(self._ids[request.stake], self._ids[request.peer], request.range_m)
        known = self._acks.meanings.get(request.key)
        is_granted = known == wanted if known else self._keys.claim(request.key, wanted)
        if is_granted is None:
            return {"waiting": "too few machines answer to be sure that the key names no other reading"}
        return None if is_granted else {"refused": f"the key {request.key!r} already names another reading"}

    def _ticket(self, request: Request, reply: Reply) -> int:
        if len(self._tickets) >= _MAX_TICKETS:
            del self._tickets[next(iter(self._tickets))]
        self._tickets[number := next(self._numbers)] = request, reply
        return number

    def _reply_here(self, source: bytes, message: Message) -> None:
        with suppress(OSError):  # the client has gone, or will ask again
            self._socket.sendto(json.dumps(message | {"round_wall_s": self.round_wall_s}).encode(), source)

    def _relayed_here(self, host: int, body: bytes) -> None:
        ticket, stake, peer, range_m = _REQUEST.unpack_from(body)
        if max(stake, peer) >= len(self._ids) or self._share.host_of[stake] != self._share.index:
            raise ValueError("a request for another host")
        request = Request(stake, peer, range_m, body[_REQUEST.size :].decode())
        self._take(request, partial(self._reply_there, host, ticket))

    def _reply_there(self, host: int, ticket: int, message: Message) -> None:
        assert self._network
        message = {name: part[:_TEXT_LETTERS] if isinstance(part, str) else part for name, part in message.items()}
        text = json.dumps(message, separators=(",", ":"), ensure_ascii=False)
        self._network.send(host, Kind.REPLY, _TICKET.pack(ticket) + zlib.compress(text.encode()))

    def _relayed_back(self, _: int, body: bytes) -> None:
        if held := self._tickets.pop(_TICKET.unpack_from(body)[0], None):
            held[1](json.loads(zlib.decompress(body[_TICKET.size :])))

    def _row(self, stake_id: str) -> int:
        if stake_id not in self._share.scenario.stakes.index:
            raise UserError(f"this run has no stake {stake_id[:80]!r}")
        return self._share.scenario.stakes.index[stake_id]

    def _name(self, row: int) -> str:
        return repr(self._ids[row][:40])

    def _address(self, row: int) -> int:
        return int(self._share.scenario.addresses[row])
