"""A real stake's folder and a run's record, both written by release 0.8.0, open whole and go on."""

import re
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.device.config import load_config
from icestake.engines.device.disk import own_disk
from icestake.engines.firmware import Stake
from icestake.record.check import check_runs
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Reading
from icestake.storage.sqlite import read_disk
from icestake.world.run_folder import load_to_rejoin, start_run

OLD = Path(__file__).parents[1] / "cases" / "release-0.8.0"


@pytest.mark.parametrize("name", ["", 'survey = "east"\n'], ids=["as it was", "given a name"])
def test_a_real_stake_keeps_its_readings_and_goes_on(tmp_path, name):
    path = shutil.copytree(OLD / "stake", tmp_path / "stake") / "stake.toml"
    path.write_text(name + path.read_text())
    config, out = load_config(path), tmp_path / "now.csv"
    with own_disk(config) as disk:
        stake, outputs = Stake(config.told, disk, 4000.0), []
        for now_s in range(4000, 4600, 60):
            outputs.append(stake.speak([None] * len(stake.listen(float(now_s), [], []))))
    assert any(each.payloads for each in outputs)
    assert outputs[0].estimate.age_s > 1000  # it counts on from the old life's last evidence
    assert CliRunner().invoke(main, ["stake", str(path), "--readings", str(out)]).exit_code == 0
    head, *rows = (OLD / "stake" / "readings.csv").read_text().splitlines()
    unchecked = [line.rpartition(",")[0] for line in out.read_text().splitlines()]
    unchecked = [re.sub(r"@[0-9.]+", "", line) for line in unchecked]  # an id now ends with the range
    assert unchecked == [f"{head},survey", *(f'{row},"{config.told.survey}"' for row in rows)]
    with own_disk(config) as disk:
        disk.commit(Changes(add=[Reading(stake.address, 7, 4600.0, 40.0)]))
    assert len(read_disk(config.disk)) == 10


def test_a_record_is_judged_and_can_be_rejoined(tmp_path):
    """Its stakes have a column `vz`, which was ignored then, and is refused in a new run."""
    run = shutil.copytree(OLD / "record", tmp_path / "run")
    promises = check_runs([run], central=False).to_json()["promises"]
    assert all(each["holds"] for each in promises.values()) and promises["durable"]["acknowledged"] > 0
    scenario = load_to_rejoin(str(OLD / "record" / "scenario" / "scenario.toml"), None, run)
    assert start_run(scenario, run, {"engine": "sim"}, rejoin=True).stakes.vz_m_per_day is None
