"""Whether two crevasses that lie near each other keep their ids: `python -m benchmarks.crevasse_pairs --help`."""

from collections import Counter
from dataclasses import dataclass

import click
import numpy as np
import shapely

from benchmarks import staged
from icestake.field.crevasses.inventory import Crevasse
from icestake.stake.ports import DAY_S

_DAYS = 70
_BESIDE_M = 45.0  # a listed line this near the middle of a crevasse shows it


@dataclass(frozen=True)
class Pair:
    """Two crevasses on still ice, each shifted from the middle of the survey."""

    flows: tuple[staged.Flow, staged.Flow]
    apart_m: np.ndarray

    @classmethod
    def drawn(cls, rng: np.random.Generator) -> "Pair":
        """A slow one of 150 m, and a faster one that begins later, some way beyond its tip."""
        xy, apart_m = staged.grid(7, 12, rng), np.array([rng.uniform(-50, 50), rng.uniform(200, 300)])
        slow = staged.Flow(xy, 0.0, rng.uniform(0.02, 0.04), 0.0, 150, rng.uniform(-0.3, 0.3))
        fast = staged.Flow(xy, 0.0, rng.uniform(0.04, 0.1), rng.uniform(15, 35), 150, rng.uniform(-0.7, 0.7))
        return cls((slow, fast), apart_m)

    @property
    def middles(self) -> np.ndarray:
        return self.flows[0].xy.mean(axis=0) + np.outer((-0.5, 0.5), self.apart_m)

    def __call__(self, t_s: float) -> np.ndarray:
        moved = self.flows[0].xy.copy()
        for flow, middle in zip(self.flows, self.middles, strict=True):
            normal, local = np.array([np.cos(flow.angle), np.sin(flow.angle)]), (flow.xy - middle) / flow.length_m
            out, along = local @ normal, local @ (-normal[1], normal[0])
            gape = np.sign(out) * np.maximum(1 - (2 * along) ** 4, 0) * np.exp(-(out**2))
            moved += np.outer(gape / 2, normal) * flow.opened_m(t_s / DAY_S)
        return moved

    def shown_by(self, listed: Crevasse) -> set[int]:
        return set(np.flatnonzero(shapely.dwithin(listed.line, shapely.points(self.middles), _BESIDE_M)).tolist())

    def is_held_by(self, listed: Crevasse, day: float) -> bool:
        widest_m = max(float(self.flows[at].opened_m(day)) for at in self.shown_by(listed))
        return listed.opening_m.low <= widest_m <= listed.opening_m.high


def judged(seed: int) -> Counter[str]:
    pair, count, known = Pair.drawn(rng := np.random.default_rng(seed)), Counter[str](), dict[str, set[int]]()
    links = staged.readings(pair, np.arange(1, 4 * _DAYS + 1) * DAY_S / 4, rng)
    inventory = staged.inventory(links, lambda t_s: staged.places(pair, t_s, np.random.default_rng([seed, round(t_s)])))
    for day in range(10, _DAYS + 1, 10):
        listed = inventory.at(day * DAY_S, with_history=False)
        shown = {each.id: pair.shown_by(each) for each in listed}
        count["seasons in which an id passed to the other"] |= any(
            own and known.get(name) and not own & known[name] for name, own in shown.items()
        )
        count["seasons in which one left the list"] |= bool(set().union(*known.values()) - set().union(*shown.values()))
        known = shown | {name: own for name, own in known.items() if own}
        for each in listed:
            if shown[each.id]:
                count["widths"] += 1
                count["widths held"] += pair.is_held_by(each, day)
    count["listed at the end"] = len(set().union(*shown.values()))
    count["listed as one"] = sum(len(own) == 2 for own in shown.values())
    count["entries too many"] = len(shown) - len({frozenset(own) for own in shown.values() if own})
    return count


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=40, show_default=True)
def main(seed: int, seeds: int) -> None:
    """Stages seasons of 84 stakes and 70 days, and looks at the list on every tenth."""
    counts = {each: judged(each) for each in range(seed, seed + seeds)}
    for name in sorted({name for count in counts.values() for name in count}):
        own = [each for each, count in counts.items() if count[name]]
        click.echo(f"{sum(count[name] for count in counts.values()):5} {name} {own if len(own) < seeds / 3 else ''}")


if __name__ == "__main__":
    main()
