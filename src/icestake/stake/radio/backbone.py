"""Who speaks for a crowd whose frames collide: not many more stakes than plain ground has, and no others.

A stake that hears many lower addresses in its first rounds becomes a listener, and says so in every frame. Nobody
takes a listener as a peer, so the backbone is closed, and finds its place like any other sheet while the listeners are
silent. journal/radio/a-closed-backbone.md has the measurements.
"""

from collections.abc import Iterable

from icestake.stake.radio.air import MAX_COUNTED
from icestake.stake.radio.spacing import LISTENER
from icestake.stake.radio.wire import Message

CROWD = 32  # up to so many in earshot, all speak. Among more, the places fall ...
FEWEST_PLACES = 14  # ... to these. So the sheet beside a crowd is thinned less than the crowd itself
COUNTING_ROUNDS = 3  # a stake's last hello is its word that it has a place
UNHEARD = 0.35  # of the stakes in earshot, after each round of hellos
LATE = 3  # after those rounds the count goes on growing, so it takes this many times as many to lose a place
SPARE_ROUNDS = 15  # later, listeners may rest on it
FEWEST_SPEAKERS = 8  # a listener that hears fewer takes a place ...
PATIENCE, PATIENCE_EACH = 30, 4  # ... after so many frames of other listeners, and more for each lower address
TURN_ROUNDS = 6  # a listener makes and offers new readings in one of so many


class Backbone:
    def __init__(self, own_address: int, collides: bool) -> None:
        self._own, self.is_declared = own_address, collides
        self._heard: set[int] = set()
        self.listeners: set[int] = set()  # by their own word
        self._lower = 0
        self._speakers: set[int] = set()  # since there were last enough
        self._unanswered = 0  # the listeners' frames in that time
        self.is_counting = False  # this may be a crowd, and most that it has heard will fall silent
        self.is_listener = self._is_needed = False

    @property
    def is_crowd(self) -> bool:
        return len(self._heard) > CROWD or bool(self.listeners)

    @property
    def crowd(self) -> set[int]:
        """All that it has heard, if they are one. A listener without a place may have sent only its hellos."""
        return self._heard if self.is_crowd else set()

    @property
    def is_member(self) -> bool:
        return self.is_crowd and not self.is_listener

    def hear(self, messages: Iterable[Message], own_round: int, has_gps: bool, is_spare: bool = False) -> None:
        """Call it in each wake. A GPS stake always has a place, and one that `is_spare` gives it up while it is new."""
        if not self.is_declared:
            return
        for message in messages:
            self._note(message.sender, message.spacing == LISTENER)
        census, is_early = len(self._heard), own_round <= COUNTING_ROUNDS
        self.is_counting = is_early and census > CROWD * (1 - UNHEARD ** max(own_round - 1, 1))
        places = max(CROWD**2 / max(census, 1), FEWEST_PLACES) * (1 if is_early else LATE)
        self._is_needed |= has_gps or self._unanswered > PATIENCE + PATIENCE_EACH * self._lower
        is_spare &= COUNTING_ROUNDS < own_round <= SPARE_ROUNDS
        self.is_listener = (self.is_listener or is_spare or self._lower >= places) and not self._is_needed

    def join(self) -> None:
        """Takes a place for good, since the backbone has a hole here."""
        self.is_listener, self._is_needed = False, True

    def _note(self, sender: int, is_listener: bool) -> None:
        if sender not in self._heard and len(self._heard) < MAX_COUNTED:
            self._heard.add(sender)
            self._lower += sender < self._own
        if is_listener:
            self._unanswered += self.is_listener
            self.listeners.update(self._heard & {sender})
            return
        self.listeners.discard(sender)
        self._speakers.add(sender)
        if len(self._speakers) >= FEWEST_SPEAKERS:
            self._speakers, self._unanswered = set(), 0
