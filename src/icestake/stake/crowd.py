"""Sets aside, unopened, the frames of a crowd that cannot concern a stake."""

from collections.abc import Sequence

from icestake.stake import wire
from icestake.stake.budget_air import CENSUS_ROUNDS, MAX_COUNTED
from icestake.stake.ledger import Ledger
from icestake.stake.ledger_wire import STAMP_BYTES, STAMP_FLAG, tag
from icestake.stake.neighbours import Neighbours
from icestake.stake.ports import Frame

EARLY_ROUNDS = 8  # a restart too early for a stamp has been heard by then
_HEAD = slice(len(wire.plain_head(0)))
_KIND_AT = wire.BODY_AT  # a ledger section comes first, and opens with the stamp if there is one
_STAMP_AT = _KIND_AT + wire.SECTION_BYTES
_STAMP = slice(_STAMP_AT, _STAMP_AT + STAMP_BYTES)


class Crowd:
    """A bystander is a stake that was refused as a peer and owes the ledger no answer.

    Its frames are opened only if they name this stake or show a new stamp. Every bystander is heard afresh when a place
    among the peers may be open, and once in each census of the air.
    """

    def __init__(self, neighbours: Neighbours, ledger: Ledger) -> None:
        self._neighbours, self._ledger, self._tag = neighbours, ledger, tag(neighbours.address)
        self._stamps: dict[bytes, bytes] = {}  # of the bystanders, by the head of their frames
        self._boots: dict[int, int] = {}
        self._rankings = 0

    def pass_over(self, sender: int) -> None:
        """Takes a stake that was refused as a peer, once the ledger has heard its frame."""
        if len(self._stamps) < MAX_COUNTED:
            self._stamps[wire.plain_head(sender)] = self._ledger.stamp_of(sender)

    def note_boots(self, messages: Sequence[wire.Message]) -> None:
        """Tells the ledger of such restarts as only a boot number shows, since bystanders' are not kept later."""
        if self._neighbours.round > EARLY_ROUNDS:
            self._boots.clear()
            return
        for message in messages:
            if self._boots.get(message.sender, message.boot) != message.boot:
                self._ledger.suspect(message.sender)
            self._boots[message.sender] = message.boot

    def sift(self, frames: Sequence[Frame], now_s: float) -> Sequence[Frame]:
        """The frames that are worth opening. Call it once in every wake."""
        neighbours, stamps, own_tag = self._neighbours, self._stamps, self._tag
        if not neighbours.crowded or neighbours.round <= EARLY_ROUNDS:
            return frames
        if neighbours.rankings != self._rankings or neighbours.round % CENSUS_ROUNDS == 0 or neighbours.vacancy(now_s):
            self._rankings = neighbours.rankings
            stamps.clear()
        for sender in self._ledger.awaited:
            stamps.pop(wire.plain_head(sender), None)
        return [
            frame
            for frame in frames
            if len(data := frame[1]) < wire.FRAMING_BYTES
            or stamps.get(data[_HEAD])
            != (data[_STAMP] if data[_STAMP_AT] >= STAMP_FLAG and data[_KIND_AT] == wire.LEDGER else b"")
            or data.find(own_tag) >= 0
        ]
