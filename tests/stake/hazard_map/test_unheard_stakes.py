"""Stakes that some of their neighbours have never heard, as over links that carry one way."""

import pytest

from tests.stake.hazard_map.bench import LOST_M, ROUND_S, Bench, _Stake

COLUMNS, ROWS, TEAM = 12, 7, {"team": ((1, 3), 55)}
UNHEARD = (7, 3)  # 270 m from the team, so its news may take four rounds
DEAF = {(6, 3), (8, 4)}


@pytest.fixture(autouse=True)
def one_way_links(monkeypatch):
    said, speak, listen = set(), _Stake.speak, _Stake.listen

    def noting(stake, ranges_m):
        output = speak(stake, ranges_m)
        said.update(output.payloads * (stake._cell == UNHEARD))
        return output

    def deafened(stake, now_s, frames, *rest):
        return listen(stake, now_s, [each for each in frames if stake._cell not in DEAF or each[1] not in said], *rest)

    monkeypatch.setattr(_Stake, "speak", noting)
    monkeypatch.setattr(_Stake, "listen", deafened)


def crash(number, **keys):
    select = {"ids": [f"s{UNHEARD[0] * ROWS + UNHEARD[1]}"]}
    return {"kind": "crash", "start_s": number * ROUND_S, "select": select, **keys}


def shown_rounds(bench, cell):
    return {number for number in range(55, 90) if cell in bench.on("team", number)}


@pytest.mark.parametrize("fails", [64, 70])
def test_its_ground_closes_as_soon_as_any_other_stakes_would(tmp_path, fails):
    bench = Bench(tmp_path, COLUMNS, ROWS, 90, TEAM, fault=[crash(fails)])
    assert fails - 1 <= max(shown_rounds(bench, UNHEARD)) < fails + 4
    assert all(shown_rounds(bench, cell) >= set(range(85, 90)) for cell in [(5, 3), (9, 3)])


def test_one_that_has_never_had_a_place_is_never_on_clear_ground(tmp_path):
    """It says two frames as it boots, as a crowd's listener does, and then nothing."""
    faults = [crash(10, duration_s=ROUND_S), crash(20)]
    bench = Bench(tmp_path, COLUMNS, ROWS, 90, TEAM, lambda *cell: LOST_M if cell[:2] == UNHEARD else 2.5, fault=faults)
    assert not shown_rounds(bench, UNHEARD) and shown_rounds(bench, (2, 3)) >= set(range(65, 90))
