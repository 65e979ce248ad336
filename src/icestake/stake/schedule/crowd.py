"""Sets aside, unopened, the frames of a crowd that cannot concern a stake."""

from collections.abc import Iterable, Sequence

from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.records import EVERYONE, STAMP_BYTES, STAMP_FLAG, tag
from icestake.stake.ports import ADDRESS_BYTES, Frame
from icestake.stake.radio import wire
from icestake.stake.radio.air import CENSUS_ROUNDS, MAX_COUNTED
from icestake.stake.radio.neighbours import Neighbours

_SENDER = slice(1, 1 + ADDRESS_BYTES)
_FORMAT_AND_BOOT = slice(0, _SENDER.stop + 1, _SENDER.stop)


def _on_air(sender: int) -> bytes:
    return sender.to_bytes(ADDRESS_BYTES, "little")


def _stamp_in(data: bytes) -> bytes:
    """A ledger section comes first, but for a call and the timetable, and opens with the stamp if there is one."""
    at = wire.BODY_AT
    while at < len(data) - 1 and data[at] >= wire.CALL:
        at += wire.SECTION_BYTES + data[at + 1]
    stamp = data[at + wire.SECTION_BYTES : at + wire.SECTION_BYTES + STAMP_BYTES]
    return stamp if stamp and stamp[0] >= STAMP_FLAG and data[at] == wire.LEDGER else b""


class Crowd:
    """A bystander is a stake that was refused as a peer and owes the ledger no answer, and that it does not overhear.

    Its frames are opened only if they name this stake, carry spares or show a new life or spacing. Every bystander is
    heard afresh when a place among the peers may be open, in each census of the air, and when the ledger looks.
    """

    def __init__(self, neighbours: Neighbours, ledger: Ledger, opens_all: bool = False) -> None:
        """A stake whose radio sleeps `opens_all`, since any bystander may ask it to stay on."""
        self._opens_all = opens_all
        self._neighbours, self._ledger, self._tag = neighbours, ledger, tag(neighbours.address)
        self._lives: dict[bytes, bytes] = {}  # of the bystanders, after their format byte, by their addresses
        self._turn = 0, ledger.copies.looked_s

    def pass_over(self, sender: int, spacing: int) -> None:
        """Takes a stake that was refused as a peer, once the ledger has heard its frame.

        Each frame of one that is refilling prolongs a jammed crowd's hush, so those are all opened.
        """
        if self._ledger.load.jammed and self._ledger.senders.is_refilling(sender):
            self._lives.pop(_on_air(sender), None)
        elif len(self._lives) < MAX_COUNTED:
            self._lives[_on_air(sender)] = wire.plain_format(spacing) + self._ledger.senders.lives[sender]

    def expect(self, senders: Iterable[int]) -> None:
        """The next frames of these stakes will be opened."""
        for sender in senders if self._lives else ():
            self._lives.pop(_on_air(sender), None)

    def sift(self, frames: Sequence[Frame], now_s: float) -> Sequence[Frame]:
        """The frames that are worth opening. Call it once in every wake."""
        neighbours, lives, own_tag = self._neighbours, self._lives, self._tag
        if self._opens_all or not neighbours.crowded:
            return frames
        turn = neighbours.rankings, self._ledger.copies.looked_s
        if turn != self._turn or neighbours.turns(CENSUS_ROUNDS) or neighbours.vacancy(now_s):
            self._turn = turn
            lives.clear()
        self.expect((*self._ledger.awaited, *self._ledger.senders.unheard, *self._ledger.overhearer.followed))
        kept = [
            frame
            for frame in frames
            if len(data := frame[1]) < wire.FRAMING_BYTES
            or lives.get(data[_SENDER]) != data[_FORMAT_AND_BOOT] + _stamp_in(data)
            or data.find(own_tag) >= 0
            or data.find(EVERYONE) >= 0
        ]
        return frames if any(self._may_rerank(data) for _, data in kept) else kept

    def surely_opened(self, messages: Sequence[wire.Message]) -> Sequence[wire.Message]:
        """Those that no sifting could have set aside."""
        if self._opens_all or not self._neighbours.crowded:
            return messages
        return [each for each in messages if each.sender in self._neighbours.peers]

    def _may_rerank(self, data: bytes) -> bool:
        """Whether it is a peer's news of itself, which can open a place for a bystander later in the same wake."""
        if (peer := self._neighbours.peers.get(int.from_bytes(data[_SENDER], "little"))) is None:
            return False
        has_gps, spacing = wire.marks_of(data[0])
        return has_gps > peer.has_gps or spacing not in (0, peer.spacing)
