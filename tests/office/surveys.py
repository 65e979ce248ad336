"""Small surveys with gateways."""

import numpy as np
import pyarrow.parquet as pq
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.firmware import Stake
from icestake.stake.ports import address
from icestake.stake.uplink import parcels, record, standings, words
from tests.world import support

X, Y, SPACING_M = 425e3, 5150e3, 44


def grid(folder, columns, rows, gps, gateways, **keys):
    jitter = np.random.default_rng(1).uniform(-8, 8, (columns * rows, 2)).tolist()
    stakes = [
        {"x": X + n % columns * SPACING_M + dx, "y": Y + n // columns * SPACING_M + dy, "z": 2900}
        | {"gps": int(n in gps), "gateway": int(n in gateways)}
        for n, (dx, dy) in enumerate(jitter)
    ]
    return support.write(folder, stakes, {}, crs="EPSG:32632", **keys)


def gap(start_s, after_column):
    """All stakes east of that column move 2 m further."""
    east = [X + (after_column + 0.5) * SPACING_M, Y - 1e3, X + 1e4, Y + 1e3]
    return {"kind": "move", "start_s": start_s, "duration_s": 0, "by_m": [2, 0], "select": {"box": east}}


def losing(is_lost):
    """Stakes whose gateway's files lose some parcels before any import."""

    class Lossy(Stake):
        def speak(self, ranges_m):
            output = super().speak(ranges_m)
            return output._replace(parcels=[each for each in output.parcels if not is_lost(self.now_s, each)])

    return Lossy


def readings_in(parcel, stakes):
    if parcel[0] == parcels.RECORD:
        return record.resolve(parcel, record.by_tag([address(f"s{row}") for row in range(stakes)]))
    return parcels.unpack_readings(parcel) if parcel[0] == parcels.READINGS else []


def unheard(scenario, ids, from_s):
    """Stakes whose gateway's files then get nothing of these: no parcel, and no bit."""
    rows = [scenario.stakes.index[each] for each in ids]
    mask, lost = sum(1 << each for each in scenario.stakes.numbers[rows].tolist()), scenario.addresses[rows].tolist()

    def left_of(parcel):
        if parcel[0] == parcels.SWEPT:
            swept = words.unpack(parcel)
            return words.pack(swept._replace(word={label: bits & ~mask for label, bits in swept.word.items()}))
        is_standing = parcel[0] == parcels.STANDING
        origin = standings.origin_of(parcel, scenario.by_number) if is_standing else parcels.origin_of(parcel)
        return None if origin in lost else parcel

    class Unheard(Stake):
        def speak(self, ranges_m):
            output = super().speak(ranges_m)
            return (
                output._replace(parcels=[*filter(None, map(left_of, output.parcels))])
                if self.now_s > from_s
                else output
            )

    return Unheard


def rows_of(run, table):
    return pq.read_table(run / table).to_pylist() if any((run / table).glob("*.parquet")) else []


def icestake(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)


def route(run, from_column, to_column, *more):
    start, end = (f"{X + column * SPACING_M},{Y + 1.5 * SPACING_M}" for column in (from_column, to_column))
    return icestake("route", run, "--from", start, "--to", end, *more).exit_code
