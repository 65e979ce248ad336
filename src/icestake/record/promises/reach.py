"""Connected rounds: those in whose middle a link could carry a frame each way. Rounds are numbered from 0."""

from collections.abc import Callable, Iterator
from functools import cached_property

import numpy as np
from scipy.spatial import KDTree

from icestake.record.run import DOWN, Run
from icestake.stake.ports import DAY_S
from icestake.world.channel import in_outage, is_one_way
from icestake.world.draws import link_keys, stake_keys

_CELLS = 1_000_000  # links times rounds that are looked at in one go


class Reach:
    def __init__(self, run: Run) -> None:
        self._run, self._scenario = run, run.scenario
        self._keys = stake_keys(run.scenario.seed, run.scenario.addresses)
        self._day = run.rounds_begun(DAY_S)
        self._cuts = []
        for _, fault, stakes, _ in run.incidents:
            if fault.acts_as in ("silence", "deaf", "partition", *DOWN) or (fault.kind == "loss" and fault.loss == 1):
                selected = np.zeros(len(run.ids), bool)
                selected[stakes] = True
                self._cuts.append((fault, selected))

    def connected(self, links: np.ndarray, first: np.ndarray, stop: np.ndarray, enough: int) -> np.ndarray:
        """Whether each of these (2, n) links has `enough` connected rounds from `first` up to `stop`."""
        counts = np.zeros(len(first), np.int64)
        for which, rounds in _blocks(first, stop, lambda: counts < enough):
            counts[which] += (
                self.live(links[0, which, None], links[1, which, None], rounds) & (rounds < stop[which, None])
            ).sum(axis=1)
        return counts >= enough

    def protected(self, links: np.ndarray, first: np.ndarray, stop: np.ndarray, enough: int) -> np.ndarray:
        """As `connected`, but after a day out of reach, a live link from the second end to any stake will do."""
        counts, last_live = np.zeros(len(first), np.int64), first - self._day - 1
        for which, rounds in _blocks(1 - first, 1 - last_live, lambda: last_live < first - self._day):
            live = self.live(links[0, which, None], links[1, which, None], -rounds)  # which walks back in time
            last_live[which] = np.maximum(last_live[which], np.where(live, -rounds, last_live[which, None]).max(axis=1))
        for which, rounds in _blocks(first, stop, lambda: counts < enough):
            live, within = self.live(links[0, which, None], links[1, which, None], rounds), rounds < stop[which, None]
            since = np.maximum.accumulate(np.where(live, rounds, last_live[which, None]), axis=1)
            last_live[which] = since[:, -1]
            link, place = np.nonzero((rounds - since > self._day) & within)
            live[link, place] = self.has_any(links[1, which[link]], rounds[link, place])
            counts[which] += (live & within).sum(axis=1)
        return counts >= enough

    def live(self, a: np.ndarray, b: np.ndarray, rounds: np.ndarray) -> np.ndarray:
        """Whether each link is connected in each round. The three are broadcast together."""
        shape = np.broadcast_shapes(a.shape, rounds.shape)
        a, b, rounds = (np.broadcast_to(each, shape).ravel() for each in (a, b, rounds))
        scenario, radio, t_s = self._scenario, self._scenario.hardware.radio, (rounds + 0.5) * self._run.round_s
        cut = t_s < np.maximum(scenario.stakes.planted_s[a], scenario.stakes.planted_s[b])
        for fault, selected in self._cuts:
            if (during := (fault.start_s <= t_s) & (t_s < fault.end_s)).any():
                cut |= during & (selected[a] != selected[b] if fault.kind == "partition" else selected[a] | selected[b])
        cut |= in_outage(radio, link_keys(self._keys[a], self._keys[b]), np.maximum(t_s, 0.0))
        cut |= is_one_way(radio, self._keys[a], self._keys[b])
        if scenario.readings is None:
            ice = scenario.ice
            flat_m = np.hypot(*(ice.positions(t_s, a) - ice.positions(t_s, b)).T) / scenario.map_scale
            cut |= np.hypot(flat_m, ice.altitudes(t_s, a) - ice.altitudes(t_s, b)) > radio.range_m
        return ~cut.reshape(shape)

    def has_any(self, stakes: np.ndarray, rounds: np.ndarray) -> np.ndarray:
        """Whether each stake has a live link in its round."""
        found = np.zeros(len(stakes), bool)
        for day in np.unique(rounds // self._day).tolist():
            todo = np.flatnonzero(rounds // self._day == day)
            distinct, which = np.unique(stakes[todo], return_inverse=True)
            for others in self.near(distinct, day * self._day).T:
                if len(places := todo[~found[todo] & (others[which] >= 0)]):
                    other = others[np.searchsorted(distinct, stakes[places])]
                    found[places] = (other != stakes[places]) & self.live(stakes[places], other, rounds[places])
        return found

    def near(self, stakes: np.ndarray, first: int) -> np.ndarray:
        """For each stake, all that it may be linked to in the day from round `first`, padded with -1."""
        if self._scenario.readings is not None:
            a, b = self._field_links
            lists = [b[slice(*np.searchsorted(a, [stake, stake + 1]))].tolist() for stake in stakes.tolist()]
        else:
            ice, from_s, span_s = self._scenario.ice, first * self._run.round_s, self._day * self._run.round_s
            radius_m = self._scenario.map_range_m + ice.top_speed_m_per_s().max() * span_s
            found = [KDTree(xy).query_ball_point(xy[stakes], radius_m) for xy in ice.layouts(from_s, from_s + span_s)]
            lists = [sorted(set().union(*each)) for each in zip(*found, strict=True)]
        near = np.full((len(stakes), max(map(len, lists))), -1)
        for row, others in zip(near, lists, strict=True):
            row[: len(others)] = others
        return near

    @cached_property
    def _field_links(self) -> np.ndarray:
        """Both ways, in order of the first end."""
        readings = self._scenario.readings
        assert readings is not None
        return np.unique(np.hstack([[readings.a, readings.b], [readings.b, readings.a]]), axis=1)


def _blocks(
    first: np.ndarray, stop: np.ndarray, is_open: Callable[[], np.ndarray]
) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Walks each span in ever longer strides while it is open: which spans, and their rounds. These may pass `stop`."""
    done = 0
    while len(which := np.flatnonzero(is_open() & (first + done < stop))):
        stride = min(max(done, 8), max(_CELLS // len(which), 1), int((stop - first)[which].max()) - done)
        yield which, first[which, None] + np.arange(done, done + stride)
        done += stride
