"""An office of four stakes, whose sources are written by the test."""

import json
from dataclasses import replace
from datetime import UTC, datetime

import numpy as np

from icestake.office.intake import TABLES
from icestake.office.reports import Report, pack_report
from icestake.office.spool import Arrival, Label, Spool
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Ellipse, Estimate, Reading, address
from icestake.stake.uplink import standings, words
from icestake.stake.uplink.parcels import pack_readings
from icestake.storage.csv_file import write_csv
from icestake.storage.holdings import held_table
from icestake.storage.lists import as_list
from icestake.storage.sqlite import SURVEY_SLOT, SqliteDisk, disk_path
from icestake.world.instruments import stake_configs
from icestake.world.scenario import load_scenario
from tests.office.surveys import X, Y, grid, icestake, rows_of

A, B = address("s0"), address("s1")
READINGS = [Reading(A, B, 600.0 + 50_000 * n, 44.0 + n / 4) for n in range(4)]
START = datetime(2026, 7, 3, tzinfo=UTC)
ESTIMATE = Estimate(0, 0.0, X, Y, 0.0, 0.0, 1e-5, (Ellipse(X, Y, 2.0, 1.0, 0.0),))


class Desk:
    def __init__(self, root, **keys):
        self.root, self.path = root, grid(root, 2, 2, [0], [0, 1], survey="ours", **keys)
        self.told = stake_configs(load_scenario(self.path), np.arange(2))

    def report(self, t_s, *alarms, is_boot=False):
        return pack_report(Report(A, t_s, ESTIMATE, 0.1, list(alarms), is_boot), Label.of(self.told[0]).model)[0]

    def standing(self, t_s, *items, most_bytes=255, number=None):
        model, number = Label.of(self.told[0]).model, self.told[0].number if number is None else number
        return standings.pack(
            standings.rounded(t_s, ESTIMATE, model)._replace(items=items), A, number, model, most_bytes
        )

    def swept(self, t_s, label, is_sweep=True):
        return words.pack(words.Swept(t_s, is_sweep, {label: 1 << self.told[0].number}))

    def gateway(self, name, row, received_s, *parcels, **changes):
        spool = Spool(self.root / name, Label.of(replace(self.told[row], **changes)), 3600)
        spool.append(received_s, [Arrival(received_s, parcel) for parcel in parcels])
        return spool

    def disk(self, name, survey="ours", is_counted=False):
        """A real stake's, which runs until it is closed. Those of release 0.9.0 were not counted."""
        (self.root / name).mkdir(exist_ok=True)
        disk, start = SqliteDisk(disk_path(self.root / name, "s0")), load_scenario(self.path).start
        disk.is_counted = is_counted
        disk.commit(Changes(slots=[(SURVEY_SLOT, json.dumps([start.isoformat(), "EPSG:32632", survey]).encode())]))
        return disk

    def listing(self, name, readings, survey=None):
        (path := self.root / name).parent.mkdir(exist_ok=True)
        write_csv(as_list(held_table([("s0", readings)], {A: "s0"}), survey or self.told[0].survey), path)
        return path

    def held(self, out="office"):
        return sorted((row["t_s"], row["range_m"], row["count"]) for row in rows_of(self.root / out, "collected"))

    def take(self, *sources, out="office", more=(), is_named=True):
        """The folder `office` is named as the fleet's own."""
        paths, more = (self.root / each for each in sources), [*more, *["--take-over"] * (is_named and out == "office")]
        return icestake("import", *paths, "--scenario", self.path, "--out", self.root / out, *more)

    def rows(self, out="office"):
        return {name: rows_of(self.root / out, name) for name in (*TABLES, "alarms")}


def some(first, stop):
    return [Reading(A, address(f"s{1 + n % 3}"), 600.0 * (n + 1), 40 + n / 4) for n in range(first, stop)]


def values(readings):
    return sorted((each.t_s, each.range_m, each.count) for each in readings)


def contents(folder):
    return {each: each.read_bytes() for each in folder.rglob("*") if each.is_file() and "receipts" not in each.parts}


def parcel(readings):
    return next(pack_readings(readings, 200))
