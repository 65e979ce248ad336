"""The alarms that a stake holds. Each is reported once when it is raised, and once when it is cleared."""

from collections.abc import Sequence

from icestake.stake.ports import Alarm

_INFERRED = ("gps", "ranging", "moved", "lost", "cut")  # from what the neighbours say, or fail to


class Alarms:
    def __init__(self) -> None:
        self.standing: set[tuple[int, str]] = set()  # whom each is about, and its kind
        self._news: list[Alarm] = []
        self.is_deaf = False  # it misses most frames, so it does not yet report what it infers from them

    def set(self, about: int, kind: str, raised: bool) -> None:
        if ((about, kind) in self.standing) != raised:
            self.standing ^= {(about, kind)}
            if self.is_deaf and not raised and (unreported := Alarm(about, kind, True)) in self._news:
                self._news.remove(unreported)
            else:
                self._news.append(Alarm(about, kind, raised))

    def is_lost(self, about: int) -> bool:
        return (about, "lost") in self.standing

    def take(self) -> Sequence[Alarm]:
        """The changes since the last call."""
        news, self._news = self._news, []
        if self.is_deaf and news:
            self._news = [each for each in news if each.raised and each.kind in _INFERRED]
            return [each for each in news if each not in self._news]
        return news
