"""Real `air`, `stake` and `import` commands, on a shared clock."""

from functools import partial

from icestake.stake.ledger.disk import reading_id
from icestake.storage.salvage import entries_in
from tests.fleet.test_rehearsal import clock, launch, wait  # noqa: F401
from tests.office.surveys import gap, grid, icestake, route, rows_of

GAP_S = 6000


def test_a_gap_among_real_stakes_reaches_the_office_by_radio_and_on_their_disks(tmp_path, clock, launch):  # noqa: F811
    path = grid(tmp_path, 5, 4, (0, 4, 7, 15, 19), [5], duration_s=14_000, fault=[gap(GAP_S, 2)])
    air, office, fetched = tmp_path / "air", tmp_path / "office", tmp_path / "fetched"
    running = [launch("air.log", "air", path, "--out", air, "--speedup", 60)]
    await_ = partial(wait, clock, tmp_path, running)
    await_((air / "air.json").exists)
    running += [launch("stakes.log", "stake", file) for file in sorted(air.glob("*/stake.toml"))]

    def take(out, *sources):
        assert icestake("import", *sources, "--scenario", air / "scenario.toml", "--out", out).exit_code == 0

    def has_news_of(t_s):
        take(office, air / "s5" / "uplink", "--take-over")
        return any(row["t_s"] > t_s for row in rows_of(office, "estimates"))

    await_((air / "s5" / "uplink").exists)
    await_(partial(has_news_of, GAP_S + 1800))
    assert (route(office, 0.5, 3.5, "--at", GAP_S - 60), route(office, 0.5, 3.5)) == (0, 1)
    logs = [log for data in air.glob("*/data") for _, log in entries_in(data)]
    told = {reading_id(each.reading) for log in logs for each in log if each.collected}
    assert told and told <= {row["reading"] for row in rows_of(office, "acks")}

    take(fetched, *sorted(air.glob("*/data")))
    assert (route(fetched, 0.5, 3.5, "--at", GAP_S - 60), route(fetched, 0.5, 3.5)) == (0, 1)
    assert len({row["stake"] for row in rows_of(fetched, "fixes")}) == 5
