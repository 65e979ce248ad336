"""The host's side of `ask` and `submit`: it passes each request to the stake's emulator, or to the stake's host.

A submission keeps its ticket until it is settled, and moves on as soon as its key is granted, a stake has acknowledged
it, or enough machines have a copy. The client's repeats only make up for what was lost.
"""

import hashlib
import hmac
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

from icestake.engines.host import client, witness
from icestake.engines.host.addresses import parse_address
from icestake.engines.host.channel import TURN_S, Loop
from icestake.engines.host.client import Message
from icestake.engines.host.control.admission import LATE, Admission, Pauses
from icestake.engines.host.control.collect import Dispatch
from icestake.engines.host.control.handheld import Visitors
from icestake.engines.host.control.membership import Membership
from icestake.engines.host.control.overview import Overview
from icestake.engines.host.control.takeover import Takeovers
from icestake.engines.host.control.verdict import Verdict
from icestake.engines.host.disk_full import with_room
from icestake.engines.host.idempotency.index import Meaning, meaning
from icestake.engines.host.idempotency.quorum import Keys
from icestake.engines.host.idempotency.store import MEMORY, Places
from icestake.engines.host.pace import STALE_ROUNDS
from icestake.engines.host.refusals import Refusals, left_open
from icestake.engines.host.replication.commit import Acknowledgements
from icestake.engines.host.share import Share
from icestake.engines.host.transport.lease import Lease
from icestake.engines.host.transport.majority import Majority, State
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.errors import LaterError, UserError
from icestake.files import write_whole
from icestake.stake.ports import Estimate, Reading
from icestake.storage.ack_log import Ack
from icestake.storage.copies import DISKS
from icestake.storage.lives import LAUNCH_GRACE_S
from icestake.storage.retirements import note_complete

_MAX_TICKETS = 10_000
_MOST_REFUSALS = 5 * _MAX_TICKETS
_READS_AT_ONCE = 64
_SILENT_S = 1.5
_STALE_S = 3.0
_REMIND_S = 0.75  # a stake that has a submission hears of it no more often; it gives up a client after twice that
_TICKET = struct.Struct("<Q")
_REQUEST = struct.Struct("<QIId")  # ticket, stake, peer, range; then the key
_LEAST_RANGE_M = -1.0  # real radios read a little below zero when they are close
_MOST_RADIO_RANGES = 10
_TEXT_BYTES = 900  # so that any reply fits a packet; a refusal with the longest key and ids has fewer
_TOO_FEW_COPIES = (
    "both stakes have stored it, but no second machine has answered to keep a copy, or none in another rack, "
    "or a third is slow to, or most machines are silent; see `icestake status`"
)
_TOO_FEW = (
    "too few machines answer to be sure that the key names no other reading; "
    "if hosts are gone for good, see `icestake retire --help`; "
    "if several lost their disks, were retired or were launched late, `icestake unblock --help`"
)
_ALONE = "this run has only one host"
_NO_LEASE = "the stakes wait until their host hears most machines, since a spare may have taken them over"
_TOO_EARLY = f"the hosts take readings from {LAUNCH_GRACE_S:g} s after the start, so that all can be launched first"


class Request(NamedTuple):
    """A `submit`, or without a key an `ask`. Stakes are rows."""

    stake: int
    peer: int = 0
    range_m: float = 0.0
    key: str = ""


Reply = Callable[[Message], None]


class ControlServer:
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
        self.is_over = self.is_late = False
        self.admission, self._pauses = Admission(), Pauses()
        self.round_wall_s = share.round_wall_s
        self._share, self._network, self._acks, self._send = share, network, acks, send
        self._ids = share.scenario.stakes.ids
        self._salt = secrets.token_bytes(16)  # no reply to an earlier life can match
        self._tickets: dict[int, tuple[Request, Reply]] = {}
        self._keyed: dict[str, set[int]] = {}  # the tickets of each key
        self._reminded_s: dict[int, float] = {}  # by ticket: when its submission last went to its stake
        self._unmirrored: dict[int, Reading] = {}  # by ticket
        self._lives_asked: dict[int, set[int]] = {}  # by ticket: those of the stake's host, if that is another
        self._refusals = Refusals[Message](_MOST_REFUSALS)
        acks.on_submitted = self._acknowledged
        self._majority = network and Majority(network, share.has_opened)
        self.lease: Lease | None = None
        self._memory: Path | None = None  # the lease's
        places = _places(share, network, disks)
        if network and self._majority:
            self._keys = Keys(network, places, share.is_first_launch, network.clock, self._is_in_touch)
            self._keys.is_alive = self._majority.is_alive
            acks.depend_on(self._majority, self._is_in_touch)
        else:
            self._keys = Keys(None, places, share.is_first_launch)
        had_own_disk = self._keys.had_own_disk or not share.is_rejoining
        self.sharing_syncs = self._keys.sharing_syncs
        if not had_own_disk:
            self._keys.remember(acks.meanings_on_disks())
        if network:
            acks.begin(had_own_disk)
            self._keys.remember(acks.meanings())
            acks.on_copied = self._keys.remember
        self._takeovers: Takeovers | None = None
        self._overview = network and self._majority and Overview(network, self._majority, bool(share.spares))
        self._verdict = network and self._majority and Verdict(network, self._majority)
        if network and self._majority and self._verdict and share.spares:
            self._memory = MEMORY / f"icestake-{network.name}-{network.address}-lease"
            lease = Lease(network, self._majority, had_own_disk, time.time, self._memory, share.is_first_launch)
            self.lease, self._keys.may_recall = lease, lambda: lease.is_sure
            self._takeovers = Takeovers(network, self._majority, self._verdict, self.lease, self._is_under_way)
        self._tell_state()
        self.dispatch = Dispatch(
            share, network, send, lambda: not (self._closure() or acks.is_catching_up), lambda: acks.is_whole
        )
        self._membership: Membership | None = None
        if network and self._majority and self._verdict:
            self._membership = Membership(network, self._majority, self._verdict, self._keys, acks.has_spread)
        self.visitors = Visitors(share, send)
        self._token, name = secrets.token_hex(16), f"icestake-{secrets.token_hex(8)}"
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.bind(f"\0{name}")
        loop.watch(self._socket.fileno(), self._read)
        if network:
            network.handlers |= {Kind.REQUEST: self._relayed_here, Kind.REPLY: self._relayed_back}
        self._control = share.out / client.CONTROL_FILE
        control = {"version": client.VERSION, "socket": name, "token": self._token, "pid": os.getpid()}
        with_room.from_memory(partial(write_whole, self._control, json.dumps(control).encode(), mode=0o600))

    def close(self) -> None:
        self._control.unlink(missing_ok=True)
        self._socket.close()
        self._keys.close(self.is_over)
        if self.is_over:
            witness.remove(self._memory)

    def may_run(self) -> bool:
        """Whether no other machine can be running this host's stakes, short of an operator's mistake."""
        return self.lease.is_held() if self.lease else not (self._network and self._network.is_fenced)

    def absent(self, ticket: int, why: str) -> None:
        self._reminded_s.pop(ticket, None)
        if held := self._tickets.get(ticket):
            held[1]({"waiting": f"stake {self._name(held[0].stake)} {why}"})

    def answered(self, ticket: int, t_s: float | None, row: tuple[Any, ...] | None, details: dict[str, object]) -> None:
        if t_s is None or row is None:
            self.absent(ticket, "has not published since it started or resumed")
        elif not self.may_run():
            self.absent(ticket, "may be running on another machine by now")
        elif self._is_stale(t_s):
            self.absent(ticket, "has no recent estimate: its host was paused, or is overloaded")
        elif held := self._tickets.pop(ticket, None):
            answer = {"t_s": t_s, **Estimate._make(row).as_row()}
            held[1]({"done": answer | details | {"host": self._share.index}})

    def submitted(
        self, ticket: int, t_s: float, reading: Reading | None, is_answered: bool, refusal: UserError | None
    ) -> None:
        if not (held := self._tickets.get(ticket)):
            return
        request, reply = held
        stake, peer = self._name(request.stake), self._name(request.peer)
        # A full stake that has lost an acknowledged reading gets it back from the other end, so that is no refusal.
        if isinstance(refusal, LaterError) or (
            refusal and self._acks.meaning_of(request.key) == self._meaning(request)
        ):
            reply({"waiting": f"stake {stake}: {refusal}"})
        elif refusal:
            self._settle(ticket, {"refused": f"stake {stake}: {refusal}", "exit_code": refusal.exit_code})
        elif reading is None or not (is_answered or self._acks.has(reading, self._meaning(request))):
            reply({"waiting": f"stake {stake} has no word that {peer} has stored it; is {peer} running and in range?"})
        else:
            self._unmirrored[ticket] = reading
            self._acks.add([Ack(t_s, self._address(request.stake), reading)])
            if self._network and not self._acks.is_released(reading):
                reply({"waiting": _TOO_FEW_COPIES})

    def work(self) -> None:
        """Answers the submissions that are now in the record. Call it once the record is synced."""
        self._keys.work()
        if self._verdict:
            self._verdict.work()
        if self._takeovers:
            self._takeovers.work()
        if self._majority and self._overview:
            self._tell_state()
            self._overview.work(self._is_under_way())
        for ticket in [ticket for ticket, reading in self._unmirrored.items() if self._acks.is_released(reading)]:
            self._settle(ticket, {"done": {}})

    def keep_in_touch(self) -> float:
        """Gossips, if that is due. Returns how long it is until that, or a packet that was held back, is due again."""
        if not (self._network and self._majority):
            return self._keys.wait_s
        return min(self._majority.work(), self._network.pass_on_named(), self._keys.wait_s)

    def _is_in_touch(self, since_s: float) -> bool:
        """Whether it may grant keys and acknowledge readings."""
        if self.lease:
            return self.lease.is_in_touch(since_s)
        return bool(self._majority and self._majority.is_held(since_s))

    def _reply_if_leased(self, reply: Reply, message: Message) -> None:
        """For a call that keeps its outcome, so that the client's repeat fetches it."""
        reply({"waiting": _NO_LEASE} if self._closure() == _NO_LEASE else message)

    def _closure(self) -> str:
        """Why the stakes take no request now, if they do not."""
        return _NO_LEASE if self.lease and not (self.is_over or self.lease.is_held()) else self.closed_because

    def _is_under_way(self) -> bool:
        return self._share.has_opened() and self._share.now_s() < self._share.scenario.duration_s

    def _tell_state(self) -> None:
        if self._majority:
            self._majority.state = (
                State.STARTING * (bool(self.closed_because) and not self.is_over)
                | State.LATE * self.is_late
                | State.SHORT * self._acks.is_short_of_keepers
                | State.REFILLING * self._acks.is_refilling
                | State.LEARNING * self._keys.is_learning
                | State.BLOCKED * self._keys.is_blocked
                | (self._takeovers.state if self._takeovers else 0)
            )

    def _acknowledged(self, reading: Reading, meant: Meaning) -> None:
        """If the other end is on this host too, its clients need not wait for its answer to cross the radio."""
        for ticket in self._keyed.get(reading.key, ()):
            if self._meaning(self._tickets[ticket][0]) == meant:
                self._unmirrored[ticket] = reading

    def _meaning(self, request: Request) -> Meaning:
        return meaning(self._ids[request.stake], self._ids[request.peer], request.range_m)

    def _settle(self, ticket: int, message: Message) -> None:
        if ticket in self._tickets:
            if "refused" in message:
                self._refusals.add(ticket, message)
            self._forget(ticket)(message)

    def _forget(self, ticket: int) -> Reply:
        request, reply = self._tickets.pop(ticket)
        self._unmirrored.pop(ticket, None)
        self._lives_asked.pop(ticket, None)
        self._reminded_s.pop(ticket, None)
        if request.key and (others := self._keyed.pop(request.key) - {ticket}):
            self._keyed[request.key] = others
        return reply

    def _is_stale(self, t_s: float) -> bool:
        """Whether the other machines' time has moved on, as it has for a host that has only just thawed."""
        return self._share.age_s(t_s) > max(STALE_ROUNDS * self._share.round_wall_s, _STALE_S)

    def _read(self, _: int) -> None:
        until_s = time.monotonic() + TURN_S
        for number in range(_READS_AT_ONCE):
            if number and time.monotonic() >= until_s:
                return
            try:
                datagram, source = self._socket.recvfrom(client.DATAGRAM_BYTES)
            except OSError:
                return
            with suppress(ValueError, TypeError, KeyError, RecursionError, OverflowError):
                message = json.loads(datagram)
                if source and hmac.compare_digest(message["token"], self._token):
                    reply = partial(self._reply_here, source, message.get("call"))
                    caller = source, message.get("call")
                    try:
                        if message["verb"] == "collect":
                            self.dispatch.collect(self._number(caller), partial(self._reply_if_leased, reply))
                        elif message["verb"] in ("retire", "replace", "unblock"):
                            reply(self._amend(self._number(caller), message))
                        elif message["verb"] == "hosts":
                            reply({"done": self._overview.report()} if self._overview else {"refused": _ALONE})
                        elif message["verb"] == "handheld":
                            self.visitors.visit(self._number(caller), message, partial(self._reply_if_leased, reply))
                        else:
                            self._admit(caller, self._parse(message), reply)
                    except UserError as error:
                        reply({"refused": str(error), "exit_code": error.exit_code})

    def _amend(self, number: int, message: Message) -> Message:
        if not (self._membership and self._network):
            raise UserError(_ALONE)
        if message["verb"] == "unblock":
            return self._membership.unblock(number)
        if message["verb"] == "replace":
            labels = [f"rack={message['rack']}"] if message["rack"] else []
            places = {int(host): parse_address([text, *labels], f"host {host}") for host, text in message["hosts"]}
            return self._membership.replace(number, places, message["are_off"])
        outcome = self._membership.retire(number, [int(host) for host in message["hosts"]], message["are_off"])
        if "done" in outcome:
            note_complete(self._share.out, (change[:2] for change in self._network.roster.changes if change.is_retired))
        return outcome

    def _parse(self, message: Message) -> Request:
        stake = self._row(message["stake"])
        if message["verb"] == "ask":
            return Request(stake)
        request = Request(stake, self._row(message["peer"]), float(message["range_m"]), client.checked(message["key"]))
        if request.peer == stake:
            raise UserError("a range needs two different stakes")
        scenario = self._share.scenario
        most_m = _MOST_RADIO_RANGES * scenario.sheet.radio.range_m
        if scenario.readings is not None:  # whose links may have any length
            most_m = math.dist(scenario.box[:2], scenario.box[2:])
        if not _LEAST_RANGE_M < request.range_m <= most_m:
            raise UserError(
                f"a range of {request.range_m:g} m is impossible: it must be a finite number of metres, "
                f"above {_LEAST_RANGE_M:g} and at most {most_m:g}"
            )
        return request

    def _admit(self, caller: object, request: Request, reply: Reply) -> None:
        """A caller that has had to repeat itself is told the pace, however long the stake takes to answer."""
        if refusal := self._refusals.get(ticket := self._number((caller, request))):
            reply(refusal)
            return
        is_here = bool(self._share.host_of[request.stake] == self._share.index)
        if not self.admission.admits((is_here, bool(request.key))):
            reply({"waiting": LATE})
            return
        if is_here and ticket in self._tickets:
            reply({"waiting": ""})
        ticket = self._ticket(caller, request, reply)
        if time.monotonic() >= self._reminded_s.get(ticket, -math.inf) + _REMIND_S:
            self._take(ticket)

    def _take(self, ticket: int) -> None:
        if not (held := self._tickets.get(ticket)):
            return
        request, reply = held
        host = int(self._share.host_of[request.stake])
        if self._network and host != self._share.index:
            if self._pauses.admits(host, bool(request.key)):
                self._network.send(host, Kind.REQUEST, _REQUEST.pack(ticket, *request[:3]) + request.key.encode())
                if life := self._network.life_of(host):
                    self._lives_asked.setdefault(ticket, set()).add(life)
            else:
                reply({"waiting": ""})
            if self._network.silent_s(host) > _SILENT_S:
                why = "was retired" if host in self._network.retired else "does not answer"
                reply({"waiting": f"host {host} ({self._network.hosts[host]}), which runs the stake, {why}"})
        elif closure := self._closure():
            reply({"waiting": closure})
        elif not request.key or self._has_key(ticket):
            reading = (request.key, self._address(request.peer), request.range_m) if request.key else None
            self._send(self._share.owners[request.stake], "request", ticket, request.stake, reading)
            if request.key:
                self._reminded_s[ticket] = time.monotonic()

    def _has_key(self, ticket: int) -> bool:
        """Whether the key names this reading. If not, the client is told why."""
        request, reply = self._tickets[ticket]
        wanted = self._meaning(request)
        if known := self._acks.meaning_of(request.key):
            is_granted: bool | None = known == wanted
        else:
            is_granted = self._keys.claim(request.key, wanted, (self._take, ticket))
        if is_granted is None:
            reply({"waiting": _TOO_FEW if self._share.has_opened() else _TOO_EARLY})
        elif not is_granted:
            self._settle(ticket, {"refused": f"the key {request.key!r} already names another reading"})
        return bool(is_granted)

    def _ticket(self, caller: object, request: Request, reply: Reply) -> int:
        """The same for each repeat of a caller's request."""
        number = self._number((caller, request))
        self._tickets.pop(number, None)
        if len(self._tickets) >= _MAX_TICKETS:
            self._forget(next(iter(self._tickets)))
        self._tickets[number] = request, reply
        if request.key:
            self._keyed.setdefault(request.key, set()).add(number)
        return number

    def _number(self, call: object) -> int:
        return int.from_bytes(hashlib.blake2b(ascii(call).encode(), key=self._salt, digest_size=8).digest())

    def _reply_here(self, source: bytes, call: object, message: Message) -> None:
        """Unread replies fill their sender's buffer. If paused clients have done that, a new socket sends this one."""
        datagram = json.dumps(self._paced(message) | {"call": call}).encode()
        with suppress(OSError):  # the client has gone, or will ask again
            try:
                self._socket.sendto(datagram, source)
            except BlockingIOError:
                with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as spare:
                    spare.sendto(datagram, source)

    def _paced(self, message: Message) -> Message:
        """With the time that a round takes, on the slower of this host and the one that the message is from."""
        return message | {"round_wall_s": max(self.round_wall_s, message.get("round_wall_s", 0.0))}

    def _relayed_here(self, host: int, body: bytes) -> None:
        ticket, stake, peer, range_m = _REQUEST.unpack_from(body)
        if max(stake, peer) >= len(self._ids) or self._share.host_of[stake] != self._share.index:
            raise ValueError("a request for another host")
        request = Request(stake, peer, range_m, body[_REQUEST.size :].decode())
        self._admit((host, ticket), request, partial(self._reply_there, host, ticket))

    def _reply_there(self, host: int, ticket: int, message: Message) -> None:
        assert self._network
        message = {name: _shortened(part) if isinstance(part, str) else part for name, part in message.items()}
        if pause_s := self.admission.pause_s(host, bool(self._closure())):
            message["pause_s"] = round(pause_s, 4)
        text = json.dumps(self._paced(message), separators=(",", ":"), ensure_ascii=False)
        self._network.send(host, Kind.REPLY, _TICKET.pack(ticket) + zlib.compress(text.encode()))

    def _relayed_back(self, host: int, body: bytes) -> None:
        (ticket,), message = _TICKET.unpack_from(body), json.loads(zlib.decompress(body[_TICKET.size :]))
        self._pauses.heed(host, message.pop("pause_s", 0.0))
        if "exit_code" in message and len(self._lives_asked.get(ticket, ())) > 1:  # a stake's refusal
            message |= {"refused": str(left_open(message["refused"])), "exit_code": LaterError.exit_code}
        if "waiting" not in message:
            self._settle(ticket, message)
        elif held := self._tickets.get(ticket):
            held[1](message)

    def _row(self, stake_id: str) -> int:
        if stake_id not in self._share.scenario.stakes.index:
            raise UserError(f"this run has no stake {stake_id[:80]!r}")
        return self._share.scenario.stakes.index[stake_id]

    def _name(self, row: int) -> str:
        return repr(self._ids[row][:40])

    def _address(self, row: int) -> int:
        return int(self._share.scenario.addresses[row])


def _shortened(text: str) -> str:
    return text.encode()[:_TEXT_BYTES].decode(errors="ignore")


def _places(share: Share, network: Network | None, disks: Path) -> Places:
    saved = share.out / DISKS
    return Places(disks, saved if saved != disks else None, MEMORY / f"icestake-{network.name}" if network else None)
