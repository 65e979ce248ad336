"""What the map may spend: the little that the budget sets aside for it, and what the survey leaves over.

Only a recant, and the first news of a crack, may go beyond the map's limit in `radio.shares`.
"""

from icestake.stake.radio.bucket import LONGEST_MESSAGE_BYTES
from icestake.stake.radio.budget import Budget, Supply
from icestake.stake.radio.shares import Service

ASIDE_SHARE = 0.25  # of the bucket
KEPT_SHARE = 0.3  # of the bucket, left to the survey unless the map has something urgent
BUSY_SHARE = 0.8  # the same while the mesh is young, and has a use for all that the bucket can keep
WANTED_SHARE = 0.6  # of a busy refill, until the part that is set aside is full: a frame of tiles in every round
HOLD_ROUNDS = 4  # a busy mesh gives up one frame in so many rounds, for the news of a hazard
NEEDY_BYTES = 48  # in all, each time that readings are at risk; none where frames collide or are scarce


class MapBudget:
    def __init__(self, budget: Budget, word_bytes: int) -> None:
        """A bucket that the survey's longest message fills has nothing to set aside."""
        self._budget, self._kept = budget, int(KEPT_SHARE * budget.depth)
        self._most = max(int(min(ASIDE_SHARE * budget.depth, budget.depth - LONGEST_MESSAGE_BYTES - word_bytes)), 0)
        self._needy, self._reserved, self._waited = NEEDY_BYTES, 0, 0
        self.is_wanted = self._is_mapped = False
        self._pulse_bytes = 0
        self._word_bytes = min(word_bytes, self._most)
        budget.most_aside = self._word_bytes  # after a boot, finding the place again comes first

    def reserve(self, is_mapped: bool) -> None:
        """Once there may be a map, one recant or alert can be paid for in every wake."""
        self._is_mapped, self._budget.recant_aside = is_mapped, self._word_bytes * is_mapped
        self._budget.least_aside = self._reserved = self._word_bytes * is_mapped + self._pulse_bytes

    def hold(self, count: int) -> None:
        """Call it in each wake with what an unsent hazard may cost, and with 0 once it has gone."""
        is_due, self._waited = self._waited % HOLD_ROUNDS == 0, self._waited + 1 if count else 0
        self._budget.least_aside = self._reserved + min(count, self._most - self._reserved) * is_due

    def want(self, is_wanted: bool, pulse_bytes: int) -> None:
        """While a handheld is near, the map has its share of a busy mesh's bytes too, and reserves some for pulses."""
        if more := min(pulse_bytes * is_wanted, self._most) - self._pulse_bytes:
            self._pulse_bytes += more
            self._budget.most_aside += more
            self.reserve(self._is_mapped)
        self.is_wanted, self._budget.busy_share = is_wanted, WANTED_SHARE * is_wanted

    def widen(self) -> None:
        self._budget.most_aside = self._most + self._pulse_bytes

    @property
    def is_calm(self) -> bool:
        """Whether the survey leaves bytes over."""
        return not (self._budget.is_busy or self._budget.is_needed or self._budget.is_overdue)

    @property
    def is_starved(self) -> bool:
        """Whether a young mesh takes all there is. No map could spread then, so none is begun."""
        budget = self._budget
        return budget.is_behind or (budget.is_busy and not self.is_wanted and budget.available < self._kept)

    @property
    def alarm_bytes(self) -> int:
        """For an alert or a pulse."""
        return min(self.recant_bytes(False), self._budget.limit(Service.MAP))

    def recant_bytes(self, has_vouched: bool) -> int:
        """If the stake takes back a word of this life, readings at risk give way to that on any radio."""
        usual = self._spare_bytes()[0] + min(self._budget.aside, self._reserved) * (not self._budget.is_needed)
        return max(usual, min(self._budget.available, self._needy) * has_vouched)

    def spare_bytes(self) -> tuple[int, int]:
        """For what is urgent, and for the rest. Neither takes the bytes of the next alert or pulse."""
        (urgent, usual), most = self._spare_bytes(), self._budget.limit(Service.MAP)
        most = max(most - min(self._budget.aside, self._reserved), 0)
        return min(urgent, most), min(usual, most)

    def _spare_bytes(self) -> tuple[int, int]:
        if self._budget.is_needed:  # enough to take a stake that has restarted off the map
            return min(self._budget.available, self._needy) * (self._budget.supply is Supply.AMPLE), 0
        self._needy = NEEDY_BYTES
        aside, available = max(self._budget.aside - self._reserved, 0), self._budget.available
        if self._budget.is_busy:
            return aside + available, aside + max(available - int(BUSY_SHARE * self._budget.depth), 0)
        return aside + available, aside + available - self._kept if available > self._kept else aside

    def tile_bytes(self) -> tuple[int, int]:
        """The same for tiles. If they kept a stake silent it would be called cut, and that would owe more tiles."""
        urgent, usual = self.spare_bytes()
        most = max(self._budget.aside - self._reserved, 0) if self._budget.is_overdue else urgent
        return min(urgent, most), min(usual, most)

    @property
    def crack_bytes(self) -> int:
        """For the first news of a crack near a handheld, if only the map's limit would hold it back."""
        urgent = self._spare_bytes()[0]
        return urgent * (self.is_wanted and not self._budget.is_overdue and urgent > self.spare_bytes()[0])

    def spend(self, count: int, service: Service = Service.MAP) -> None:
        budget = self._budget
        if (short := count if budget.is_overdue else count + self._kept - budget.available) > 0:
            budget.release(max(min(short, count, budget.aside - self._reserved), count - budget.available, 0))
        budget.spend(count, service)
        self._needy = max(self._needy - count, 0) if budget.is_needed else NEEDY_BYTES
