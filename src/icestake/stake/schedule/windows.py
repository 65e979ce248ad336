"""When the radio of a stake on a battery is on.

It listens in the common window, which opens every round by the mesh's time, so any neighbour can be reached in any
round. Being ready to answer ranging costs 13 times as much, so each radio has one short appointment in a cycle, which
follows from its address. Whoever wants a range wakes then. Where frames collide, a stake with many links makes it
longer, so that its askers have room. A busy stake asks its neighbours to listen throughout.
So does a calm one, while it hears more frames than the common window could carry.
A stake pulses when its links are to be ranged soon, so it then keeps spare appointments in every round.
"""

import math

from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, PowerSheet, Window
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.ticks import Ticks
from icestake.stake.schedule.mesh_time import CYCLE_ROUNDS
from icestake.stake.schedule.ration import SEASON_S
from icestake.stake.schedule.search import SWEEP_SHARE
from icestake.stake.schedule.turns import MOST_TURNS, frame_s

# journal/engines/radios-that-sleep.md has the sums behind these.
COMMON_SHARE = 1 / 6  # of a round ...
LEAST_FRAMES = 6  # ... or long enough for so many full frames
CALM_BYTES = 130  # a pulse's usual frame, for which the window has turns
PULSED_ROUNDS, SPARES = 8, 2  # for so long after a pulse, a radio has so many more appointments in a round
FEW_LINKS, LINKS_IN_SPAN, MOST_SPANS = 10, 8, 3  # an appointment has a span more for each so many links beyond a few
SPAN_EXCHANGES = 20  # fit in a span
OPEN_ROUNDS = 8  # for so long after a neighbour has asked, the radio listens throughout
ALONE_ROUNDS = 30  # a stake that has heard nobody for three heartbeats stops listening throughout, and sweeps
SWEEP_FRAMES = 4  # the least length of a window in which it listens for stakes that keep another time
SPARE_SHARE = 0.08  # of the battery, over a season, for listening throughout
SAVED_SHARE = 0.002  # of the battery: the most of that which can be saved up, ten hours' worth by default
# journal/radio/why-a-survey-never-rested.md has the measurements behind these two.
FULL_LOAD, EASED_LOAD = 0.35, 0.3  # of the common window's time: with more to carry it is overloaded, until it has less
LOAD_ROUNDS = 10  # that load is averaged over about so many
RESUMING = 0.2  # of those savings, before a stake that has used them up is generous again


def common_window_s(model: Model, guard_s: float) -> float:
    return max(COMMON_SHARE * model.round_s, LEAST_FRAMES * frame_s(model) + 2 * guard_s)


class Windows:
    def __init__(self, model: Model, power: PowerSheet, own_address: int, guard_s: float) -> None:
        self._listen_mw, self._own, self._guard_s, self._round_s = power.listen_mw, own_address, guard_s, model.round_s
        self._frame_s, self.common_s = frame_s(model), common_window_s(model, guard_s)
        self._byte_s = byte_s = 8 / model.sheet.radio.bandwidth_bps
        self._exchange_s = model.sheet.ranging.exchange_bytes * byte_s
        span_s = min(SPAN_EXCHANGES * self._exchange_s, NOTICE_ROUNDS * model.round_s / MOST_SPANS)
        self.span_s, self.spans = span_s * model.sheet.radio.collisions, 0
        self.turns = min(max(int((self.common_s - self._frame_s) / (CALM_BYTES * byte_s + guard_s / 3)), 2), MOST_TURNS)
        self.ticks = Ticks(model, guard_s)
        self.open_until_s = -math.inf  # by the timer
        self.is_open = True  # it has listened throughout, since the last wake
        battery_mj = 3.6e6 * power.battery_wh
        self._most_mj, self._spare_mw = SAVED_SHARE * battery_mj, SPARE_SHARE * battery_mj / SEASON_S
        self._saved_mj, self._counted_s = self._most_mj, 0.0
        self._load, self.is_overloaded = 0.0, False  # by the frames that were heard, had all been in the common window
        self.is_frugal = False  # its savings are spent, so it keeps to the windows, whoever asks

    def start_s(self, share: float) -> float:
        """An instant in the round, from which a full frame lies inside every neighbour's common window."""
        return self._guard_s / 2 + share * (self.common_s - self._guard_s - self._frame_s)

    def appointment_s(self, address: int, spare: int = 0) -> float:
        """In the cycle. It is clear of the common window, where frames would collide with the exchange."""
        rounds, share = divmod((address >> 16 & 0xFFFF) * CYCLE_ROUNDS / 0x10000 + spare / (SPARES + 1), 1.0)
        margin_s = NOTICE_ROUNDS * self._round_s + 2 * self._guard_s
        return (
            rounds * self._round_s + self.common_s + margin_s + share * (self._round_s - self.common_s - 2 * margin_s)
        )

    def appointments(self, address: int, has_pulsed: bool) -> list[tuple[float, float]]:
        """The time of each, and its period."""
        spares = [(self.appointment_s(address, 1 + spare), self._round_s) for spare in range(SPARES * has_pulsed)]
        return [(self.appointment_s(address), CYCLE_ROUNDS * self._round_s), *spares]

    def make_room(self, links: int) -> None:
        """Its appointment never shortens, since an asker that missed the word would come too late."""
        if self.span_s:
            self.spans = max(self.spans, min((links - FEW_LINKS) // LINKS_IN_SPAN, MOST_SPANS))

    def count(self, timer_s: float) -> None:
        """Call it at each wake."""
        self._load *= math.exp(-max(timer_s - self._counted_s, 0.0) / (LOAD_ROUNDS * self._round_s))
        gained_mj = (self._spare_mw - self.is_open * self._listen_mw) * (timer_s - self._counted_s)
        self._saved_mj, self._counted_s = min(max(self._saved_mj + gained_mj, 0.0), self._most_mj), timer_s
        self.is_frugal = self._saved_mj <= self.is_frugal * RESUMING * self._most_mj

    def hear(self, size_bytes: int) -> None:
        self._load += size_bytes * self._byte_s / (LOAD_ROUNDS * self.common_s)

    def review_load(self, around: Neighbours) -> None:
        """Lost frames count too. A crowd would always overload the window, and its batteries could not pay for more."""
        most = (1 - around.rangeability.frame_loss) * (EASED_LOAD if self.is_overloaded else FULL_LOAD)
        self.is_overloaded = self._load > most and not around.crowded

    def keep_open(self, from_s: float) -> None:
        self.open_until_s = max(self.open_until_s, from_s + OPEN_ROUNDS * self._round_s)

    def stays_open(self, timer_s: float) -> bool:
        return timer_s < self.open_until_s and not self.is_frugal

    def listening(self, timer_s: float, offset_s: float, share: float = SWEEP_SHARE) -> tuple[Window, ...] | None:
        """`offset_s` is the mesh's time less the timer. The second window sweeps for that share of the time."""
        self.is_open = self.stays_open(timer_s)
        if self.is_open or share >= 1:
            return None
        round_s = self._round_s
        sweep_s = max(SWEEP_FRAMES * self._frame_s, share * round_s)
        period_s = round(sweep_s / share / round_s) * round_s + sweep_s - self._frame_s
        start_s = -offset_s % round_s - round_s
        search = Window(-(self._own % period_s), sweep_s, period_s)
        return Window(start_s, self.common_s, round_s), self.ticks.window._replace(start_s=start_s), search

    def answering(self, offset_s: float, is_alone: bool, has_pulsed: bool) -> tuple[Window, ...]:
        open_s, lead_s = 2 * self._guard_s + self._exchange_s, self._guard_s + offset_s
        kept = [] if is_alone else self.appointments(self._own, has_pulsed)
        lengths_s = [open_s + self.spans * self.span_s, *[open_s] * SPARES]
        return tuple(
            Window((at_s - lead_s) % each_s - each_s, length_s, each_s)
            for (at_s, each_s), length_s in zip(kept, lengths_s, strict=False)
        )
