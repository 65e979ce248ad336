"""Run folders that are staged from the stakes' true tracks, with no alarms."""

from dataclasses import replace

import numpy as np
import shapely

from benchmarks import staged
from icestake.world.builtin import Survey
from icestake.world.tables import Stakes

HOUR_S = 3600.0


def write(
    folder,
    track,
    hours,
    every_h=2.0,
    runs=lambda hour: True,
    waypoints=None,
    seed=1,
    planted_s=0,
    means=None,
    errors_m=None,
    receivers=(0, 1, 2),
    **settings,
):
    """`track(hour)` is where the stakes are, and `runs(hour)` which of them publish and range, every `every_h`.

    `errors_m(hour)` are those of their points, in place of fresh ones for each estimate.
    """
    rng, xy = np.random.default_rng(seed), track(0)
    times_s, zeros = np.arange(every_h / 2, hours, every_h) * HOUR_S, np.zeros(len(xy))
    running = np.array([np.broadcast_to(runs(t_s / HOUR_S), len(xy)) for t_s in times_s])
    published = []
    for t_s, rows in zip(times_s, running, strict=True):
        own = staged.estimates(track(t_s / HOUR_S), rng, t_s)
        if errors_m:
            x, y = (track(t_s / HOUR_S) + errors_m(t_s / HOUR_S)).T
            own = replace(own, x=x, y=y, ellipses=np.column_stack([x, y, own.ellipses[:, 2:]]))
        published += [replace(own, growth_m_per_s=own.growth_m_per_s / 10).take(rows)] * bool(rows.any())
    links = staged.readings(lambda t_s: track(t_s / HOUR_S), times_s, rng, heard=0.95)
    link, time = links.link_of(np.arange(len(links.t_s))), np.searchsorted(times_s, links.t_s)
    links = links.without(~(running[time, links.a[link]] & running[time, links.b[link]]))
    ids, gps = [f"S{row}" for row in range(len(xy))], np.isin(np.arange(len(xy)), receivers)
    stakes = Stakes(
        ids, *(xy if waypoints is None else waypoints).T, zeros, gps, zeros, zeros, zeros + planted_s, [()] * len(xy)
    )
    survey = Survey(stakes, {"duration_s": hours * HOUR_S, "round_s": every_h * HOUR_S, **settings})
    return staged.write_run(folder, survey, published, means(links) if means else links)


def clear_m(ground, line):
    return ground.clear.intersection(shapely.LineString(line)).length
