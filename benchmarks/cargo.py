"""A gateway's catchment with real carriers, shippers and budgets, but no estimator.

The survey only takes its bytes, and gives each link its readings at the usual times.
A day of 2,000 stakes takes about a minute and a half: python -m benchmarks.cargo --help
"""

import heapq
import random
from collections import Counter, defaultdict
from dataclasses import replace

import click
import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import shortest_path
from scipy.spatial import cKDTree

from icestake.stake.ledger.ledger import mark_of
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Frame, Reading, StakeConfig, address
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.uplink import parcels, record
from icestake.stake.uplink.cargo import Carrier
from icestake.stake.uplink.shipping import Shipper
from icestake.storage.memory import MemoryDisk
from icestake.world.builtin import Layout, sites, survey

CONFIG = StakeConfig("", 0.0, (0.0, 0.0, 1e4, 1e4), 60.0, DataSheet())
MODEL = model_of(CONFIG.sheet, CONFIG.box, CONFIG.round_s)
YOUNG_HOURS = 0, 1, 2, 4, 8, 16  # at which a new link's readings end. Later ones are daily
STANDING_BYTES, PULSE_ROUNDS, IMPORT_ROUNDS = 18, 10, 30


class Log:
    """As much of a ledger as a shipper uses."""

    absent: frozenset[int] = frozenset()

    def __init__(self) -> None:
        self.held: list[Reading] = []
        self.now_s = 0.0

    def uncollected(self, overheard: bool) -> tuple[list[Reading], bytes]:
        return [each for each in self.held if each.last_s <= self.now_s], b""

    def collected(self, mark: bytes) -> None:
        self.held = [each for each in self.held if each.last_s > self.now_s or mark_of(each) not in mark]

    def forget(self, readings: list[Reading]) -> None: ...

    def is_unanswered(self, reading: Reading) -> bool:
        return False


class Node:
    def __init__(self, number: int) -> None:
        config = replace(CONFIG, id=f"s{number}")
        self.address, self.budget = address(config.id), Budget(CONFIG.sheet.radio, CONFIG.round_s, 0.0)
        self.carrier = Carrier(number, MODEL, self.budget, 0)
        self.shipper, self.log = Shipper(config, self.carrier, MemoryDisk(config.id)), Log()
        self.hearers: list[tuple[int, float]] = []
        self.parents: list[int] = []
        self.beside: list[int] = []
        self.inbox: list[Frame] = []
        self.due, self.owed_bytes, self.woke_s, self.standing_s = 0, 0.0, 0.0, 1200.0


def readings_of(a: int, b: int, length_m: float, days: float, rng: random.Random) -> list[Reading]:
    phase_s, first_day = 300 * rng.randrange(12), rng.randrange(24, 48)
    ends = [*YOUNG_HOURS, *range(first_day, int(24 * days), 24)]
    readings = []
    for before, last in zip([-1, *ends], ends, strict=False):
        span_s, range_m = 3600 * (count := last - before) - 3600, round(rng.gauss(length_m, 0.1), 2)
        lag_s = span_s // 600 * 300
        t_s = phase_s + 3600 * last - lag_s + rng.randrange(60) * (count == 1)
        readings.append(Reading(a, b, float(t_s), range_m, "", count, float(span_s - lag_s), float(lag_s)))
    return readings


def lay_out(count: int, days: float, more_loss: float, seed: int) -> tuple[list[Node], np.ndarray]:
    xy, rng, radio = survey(Layout(count, 6, seed), 1).stakes.xy, random.Random(seed), CONFIG.sheet.radio
    nodes, pairs = (
        [Node(number) for number in range(len(xy))],
        cKDTree(xy).query_pairs(radio.range_m, output_type="ndarray"),
    )
    graph = coo_array((np.ones(len(pairs)), tuple(pairs.T)), (len(xy),) * 2)
    hops = shortest_path(graph, directed=False, indices=int(sites.central(xy, 1)[0]))
    for pair in pairs.tolist():
        a, b = rng.sample(pair, 2)
        length_m = float(np.hypot(*(xy[a] - xy[b])))
        passes = (1 - radio.loss - (radio.edge_loss - radio.loss) * (length_m / radio.range_m) ** 2) * (1 - more_loss)
        readings = readings_of(nodes[a].address, nodes[b].address, length_m, days, rng)
        for own, other in (a, b), (b, a):
            nodes[own].hearers.append((other, passes))
            nodes[own].parents += [other] * bool(hops[other] < hops[own])
            nodes[own].beside += [other] * bool(hops[other] == hops[own])
            nodes[own].log.held += readings
    return nodes, hops


@click.command(help=__doc__)
@click.option("--stakes", default=2000, show_default=True)
@click.option("--days", default=6.0, show_default=True)
@click.option("--survey-bytes", default=2500, show_default=True, help="An hour. It is about 6,000 on fast ice.")
@click.option("--more-loss", default=0.0, show_default=True, help="The further share of frames that collide.")
@click.option("--steps-aside/--no-steps-aside", default=True)
@click.option("--seed", default=1, show_default=True)
def main(stakes: int, days: float, survey_bytes: int, more_loss: float, seed: int, steps_aside: bool) -> None:
    (nodes, hops), rng = lay_out(stakes, days, more_loss, seed), random.Random(seed)
    taken, named = {each for node in nodes for each in node.log.held}, record.by_tag([each.address for each in nodes])
    arrived: dict[Reading, float] = {}
    seen: set[bytes] = set()
    receipts: list[tuple[int, bytes]] = []
    tally: dict[int, Counter[str]] = defaultdict(Counter)
    wakes = [(node.due, rng.random(), number) for number, node in enumerate(nodes)]
    ring, patterns = int(np.sum(hops == 1)), [each.carrier.wake_on[0] for each in nodes]
    heapq.heapify(wakes)

    def plan(number: int, due: int) -> None:
        nodes[number].due = due
        heapq.heappush(wakes, (due, rng.random(), number))

    while wakes[0][0] < 1440 * days:
        now, _, number = heapq.heappop(wakes)
        if (node := nodes[number]).due != now:
            continue
        carrier, shipper, budget, now_s, day = node.carrier, node.shipper, node.budget, 60.0 * now, tally[now // 1440]
        budget.refill(now_s)
        node.owed_bytes = min(node.owed_bytes + survey_bytes * (now_s - node.woke_s) / 3600, budget.depth)
        budget.spend(paid := min(int(node.owed_bytes), budget.limit(Priority.SURVEY)))
        node.owed_bytes, node.woke_s, node.log.now_s = node.owed_bytes - paid, now_s, now_s
        carrier.sift(node.inbox)
        node.inbox = []
        shipper.receipts += carrier.hear(now_s)
        if not hops[number]:
            due = [code for at, code in receipts if at <= now]
            del receipts[: len(due)]
            carrier.take_receipts(due)
        if now_s >= node.standing_s:
            shipper.send(bytes((parcels.STANDING,)) + rng.randbytes(STANDING_BYTES - 1), is_urgent=now_s < 3600)
            node.standing_s += DAY_S * (1 if now_s > 3600 else rng.uniform(0.5, 1.5))
        shipper.step(now_s, node.log, 0.1, 0.9, now_s >= 3600)  # type: ignore[arg-type]
        for frame in carrier.speak(node.parents, not hops[number], node.beside * steps_aside):
            day["bytes a stake in ring 1"] += (len(frame) + 12) * (hops[number] == 1) / ring
            day["the gateway's bytes"] += (len(frame) + 12) * (not hops[number])
            day["bytes a stake"] += (len(frame) + 12) / len(nodes)
            for other in (other for other, passes in node.hearers if rng.random() < passes):
                nodes[other].inbox.append(Frame(now_s, frame))
                if nodes[other].due > now + 1 and patterns[other].fits(frame):
                    plan(other, now + 1)
        for parcel in carrier.arrived:
            receipts.append((now - now % IMPORT_ROUNDS + IMPORT_ROUNDS, parcels.code_of(parcel)))
            day.update({f"kind {parcel[0]}": 1, "bytes in": len(parcel), "doubled": parcel in seen})
            seen.add(parcel)
            readings = record.resolve(parcel, named) if parcel[0] == parcels.RECORD else []
            for each in parcels.unpack_readings(parcel) if parcel[0] == parcels.READINGS else readings:
                day["readings again"] += each in arrived
                arrived.setdefault(each, now_s)
        carrier.arrived, day["wakes a stake"] = [], day["wakes a stake"] + 1 / len(nodes)
        plan(number, int(min(now + PULSE_ROUNDS - (now + number) % PULSE_ROUNDS, np.ceil(carrier.due_s / 60))))

    for number, day in tally.items():
        hours = [(arrived.get(each, np.inf) - each.last_s) / 3600 for each in taken if each.last_s // DAY_S == number]
        click.echo(
            f"day {number}: {np.isfinite(hours).mean():.3f} of its {len(hours):,} readings are in by the end; "
            f"hours for half and for 98%: {np.quantile(hours, (0.5, 0.98), method='higher').round(1).tolist()}"
        )
        click.echo("    " + ", ".join(f"{name} {value:,.0f}" for name, value in sorted(day.items())))


if __name__ == "__main__":
    main()
