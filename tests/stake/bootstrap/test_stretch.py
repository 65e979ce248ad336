"""Word of long radios, at a stake with three peers that are nearer to the anchor."""

from icestake.stake.bootstrap.stretch import Stretch
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.outbox import Outbox

MODEL = model_of(DataSheet(), (-1e3, -1e3, 1e3, 1e3), 60.0)


class Teller:
    def __init__(self, address: int, road_m: float) -> None:
        self.neighbours, self.outbox, self.road_m = Neighbours(address, 0, MODEL), Outbox(), road_m
        self.stretch, self.said = Stretch(self.neighbours, self.outbox, MODEL), b""

    def wake(self, *heard: "Teller", shown_m: float = 0.0) -> "Teller":
        for other in heard:
            sender = other.neighbours.address
            peer = (
                self.neighbours.peers.get(sender) or self.neighbours.admit(wire.Message(sender, 0, 0.0, 0, b""), 0.0)[0]
            )
            peer.flat_m = 60.0
            self.stretch.hear(peer, other.said)
        self.stretch.update(0.0, shown_m, self.road_m)
        self.said = self.outbox.waiting()[0][0].body
        return self


def test_one_peers_retraction_ends_all_word_of_a_lone_showing():
    source = Teller(1, 100.0).wake(shown_m=2.0)
    middle = [Teller(address, 160.0).wake(source) for address in (2, 3, 4)]
    far = Teller(5, 220.0).wake(*middle)
    assert far.stretch.error_m2 > 1.0
    middle[0].wake(source.wake())
    assert far.wake(middle[0]).stretch.error_m2 == 0.0
    assert far.wake(middle[1]).stretch.error_m2 == 0.0


def test_word_that_a_second_patch_backs_outlives_that():
    first, second = (Teller(address, 100.0).wake(shown_m=2.0) for address in (1, 6))
    middle = [Teller(2, 160.0).wake(first), Teller(3, 160.0).wake(first), Teller(4, 160.0).wake(first, second)]
    far = Teller(5, 220.0).wake(*middle)
    before_m2 = far.stretch.error_m2
    middle[0].wake(first.wake())
    assert far.wake(middle[0]).stretch.error_m2 == before_m2 > 1.0
