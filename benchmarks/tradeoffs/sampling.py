"""Shared windows against sampling the channel: a settled survey's frames, replayed on the air under each.

    python -m benchmarks.tradeoffs.sampling

Only the air and its price are modelled, so no stake reacts to what it misses. Ranging is left out, since all need
agreed times for it.
"""

import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np
import pyarrow.parquet as pq
from scipy.spatial.distance import cdist

from icestake.engines.sim import run_sim
from icestake.stake.ports import PowerSheet, RadioSheet, RangingSheet
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario

RADIO, POWER, ROUND_S = RadioSheet(), PowerSheet(), 60.0
BYTE_S = 8 / RADIO.bandwidth_bps
SETTLED_ROUND, ROUNDS = 240, 480
SYNC_S, EDGE_S = 0.08, 0.25  # the deviation of a stake's mesh time, and what it keeps from a window's edges
SENSING_S = 2 * BYTE_S  # to find a preamble on the air, as LoRa's channel activity detection does
CALL_S = (RADIO.frame_overhead_bytes + 4) * BYTE_S  # the shortest frame that could wake a stake


class Bursts(NamedTuple):
    """What each wake sent."""

    sender: np.ndarray
    start_s: np.ndarray
    air_s: np.ndarray


def settled_bursts(stakes: int, seed: int) -> tuple[Bursts, np.ndarray]:
    """Also returns who hears whom. A stake counts as hearing itself, since a radio is half duplex."""
    with tempfile.TemporaryDirectory(prefix="icestake-sampling-") as folder:
        scenario = load_scenario(survey(Layout(stakes, 5, seed), ROUNDS).write(folder))
        run_sim(scenario, Path(folder) / "run", 1)
        traffic = pq.read_table(Path(folder) / "run" / "traffic", filters=[("t_s", ">", SETTLED_ROUND * ROUND_S)])
    frames = traffic.filter(traffic["bytes"].to_numpy() != RangingSheet().exchange_bytes)
    wakes = frames.group_by(["stake", "t_s"]).aggregate([("bytes", "sum")])
    senders = np.array([scenario.stakes.index[each] for each in wakes["stake"].to_pylist()])
    hears = cdist(scenario.stakes.xy, scenario.stakes.xy) < RADIO.range_m
    return Bursts(senders, wakes["t_s"].to_numpy(), wakes["bytes_sum"].to_numpy() * BYTE_S), hears


def schemes(bursts: Bursts, hears: np.ndarray, rng: np.random.Generator) -> Iterator[tuple[str, Bursts, float]]:
    """Each with its bursts as they go on the air, and the mean power of listening for them, in mW."""
    heard_per_s = (hears[bursts.sender].sum() - len(bursts.sender)) / len(hears) / ((ROUNDS - SETTLED_ROUND) * ROUND_S)
    mean_s = bursts.air_s.mean()
    yield "always on", bursts, POWER.listen_mw
    for window_s in (5.0, 10.0, 20.0):
        within_s = EDGE_S + rng.random(len(bursts.sender)) * np.maximum(window_s - 2 * EDGE_S - bursts.air_s, 0)
        start_s = bursts.start_s // ROUND_S * ROUND_S + within_s + rng.normal(0, SYNC_S, len(hears))[bursts.sender]
        yield (
            f"a shared window of {window_s:g} s",
            bursts._replace(start_s=start_s),
            POWER.listen_mw * window_s / ROUND_S,
        )
    for period_s in (1.0, 3.0):
        listen_mw = POWER.listen_mw * (2 * CALL_S / period_s + heard_per_s * mean_s)
        waking_mw = POWER.awake_mw * POWER.wake_s * heard_per_s
        name = f"calls that wake the stake, sampled every {period_s:g} s"
        yield name, bursts._replace(air_s=bursts.air_s + period_s), listen_mw + waking_mw
    for period_s in (0.1, 0.3, 1.0):
        listen_mw = POWER.listen_mw * (SENSING_S / period_s + heard_per_s * (period_s / 2 + mean_s))
        name = f"preambles that keep the radio on, sampled every {period_s:g} s"
        yield name, bursts._replace(air_s=bursts.air_s + period_s), listen_mw


def clear_share(bursts: Bursts, hears: np.ndarray) -> float:
    """Of the bursts at each listener, those that no other overlaps."""
    clear = total = 0
    order = np.argsort(bursts.start_s)
    for listener, heard in enumerate(hears):
        which = order[heard[bursts.sender[order]]]
        start_s, end_s = bursts.start_s[which], (bursts.start_s + bursts.air_s)[which]
        is_hit = np.append(False, start_s[1:] < np.maximum.accumulate(end_s)[:-1])
        is_hit |= np.append(end_s[:-1] > start_s[1:], False)
        is_others = bursts.sender[which] != listener
        clear, total = clear + np.count_nonzero(is_others & ~is_hit), total + np.count_nonzero(is_others)
    return clear / total


@click.command(help=__doc__.splitlines()[0])
@click.option("--stakes", type=click.IntRange(30), default=150, show_default=True)
@click.option("--seed", default=701, show_default=True)
def main(stakes: int, seed: int) -> None:
    bursts, hears = settled_bursts(stakes, seed)
    click.echo(
        "| scheme | listening and sending, mW | bytes an hour | clear of collisions |\n| --- | --- | --- | --- |"
    )
    for name, sent, listen_mw in schemes(bursts, hears, np.random.default_rng(seed)):
        duty = sent.air_s.sum() / stakes / ((ROUNDS - SETTLED_ROUND) * ROUND_S)
        figures = (
            f"{listen_mw + POWER.send_mw * duty:.1f} | {3600 * duty / BYTE_S:,.0f} | {clear_share(sent, hears):.2f}"
        )
        click.echo(f"| {name} | {figures} |")


if __name__ == "__main__":
    main()
