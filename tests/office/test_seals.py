"""Whoever has a stolen stake can sign frames, but cannot have another stake's readings counted as collected."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from icestake.engines.device.config import load_config
from icestake.fleet.provision import provision
from icestake.fleet.replacement import stake_text
from icestake.office.spool import Arrival, Label, Spool
from icestake.stake.flood.relay import Relay
from icestake.stake.ledger.disk import Changes
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, Output, Reading, address
from icestake.stake.radio.budget import Budget
from icestake.stake.uplink.parcels import code_of
from icestake.stake.uplink.reporter import Reporter
from icestake.stake.uplink.seals import sealed
from icestake.storage.memory import MemoryDisk
from icestake.world.scenario import load_scenario
from tests.office.desk import ESTIMATE, START, B, parcel

OWN = address("s2")
READINGS = [Reading(OWN, B, 600.0, 44.0), Reading(B, OWN, 900.0, 44.5)]


@pytest.fixture
def fleet(desk):
    provision(load_scenario(desk.path), folder := desk.root / "fleet", START)
    desk.path = folder / "scenario.toml"
    return folder


class Node:
    def __init__(self, fleet, name, readings=()):
        self.config = load_config(fleet / name / "stake.toml")
        told, disk = self.config.told, MemoryDisk(name)
        disk.commit(Changes(add=readings))
        self.ledger, self.budget = Ledger(address(name), disk, 60.0, 0.0), Budget(told.sheet.radio, 60.0, 0.0)
        model = model_of(told.sheet, told.box, 60.0)
        self.relay = Relay(model, self.budget, 0, address(name))
        self.reporter = Reporter(told, model, self.budget, self.relay, disk, False)

    def wake(self, now_s, heard):
        self.budget.refill(now_s)
        self.budget.agenda.mesh_s = now_s
        self.reporter.sift(self.relay.sift([(now_s, each) for each in heard]))
        self.relay.hear(now_s, now_s - 60)
        self.reporter.listen(now_s)
        blank = dict.fromkeys(Output._fields, ()) | {"estimate": ESTIMATE, "fill": None}
        output = Output(**blank)._replace(payloads=self.relay.speak(now_s))
        return self.reporter.speak(now_s, output, self.ledger, SimpleNamespace(listens=False, crowded=False), True)


@pytest.mark.parametrize("giver", ["the office", "a bare hash", "a stolen stake", "a false release"])
def test_a_provisioned_stake_believes_only_the_offices_receipts(desk, fleet, giver):
    gateway, stake, heard = Node(fleet, "s0"), Node(fleet, "s2", READINGS), []
    label = Label.of(gateway.config.told)._replace(office_key=gateway.config.office_key)
    spool, codes = Spool(desk.root / "west", label, DAY_S), []
    for number in range(130):
        output = gateway.wake(now_s := 5 * DAY_S + 60 * number, heard)
        heard = stake.wake(now_s, output.payloads).payloads
        spool.append(now_s, [Arrival(now_s, each) for each in output.parcels])
        codes += map(code_of, output.parcels)
        if number == 80:
            assert desk.take("west").exit_code == 0 and len(desk.held()) == 2
            forged = [sealed(code, gateway.config.told.receipt_key) for code in codes]
            given = {"the office": spool.new_receipts(), "a bare hash": codes, "a stolen stake": forged}
            gateway.reporter.take_receipts(given.get(giver, []))
            for each in READINGS if giver == "a false release" else ():
                gateway.reporter._carrier.release([parcel([each])])
    left = {"the office": [], "a false release": READINGS[:1]}  # the other's taker still protects it
    assert stake.ledger.uncollected()[0] == left.get(giver, READINGS)


@pytest.mark.parametrize("giver", ["a bare hash", "a false release"])
def test_a_stake_without_a_key_lets_go_of_no_reading_and_sends_each_only_once(fleet, giver):
    path = fleet / "s2" / "stake.toml"
    path.write_text(path.read_text().replace("receipt_key", "# receipt_key"))
    gateway, stake, heard, shipped = Node(fleet, "s0"), Node(fleet, "s2", READINGS), [], []
    for number in range(400):
        output = gateway.wake(now_s := 5 * DAY_S + 60 * number, heard)
        heard = stake.wake(now_s, output.payloads).payloads
        shipped += [each for each in output.parcels if each[0] == parcel(READINGS[:1])[0]]
        gateway.reporter.take_receipts(list(map(code_of, output.parcels)))
        for each in READINGS if giver == "a false release" and number == 80 else ():
            gateway.reporter._carrier.release([parcel([each])])
    assert stake.ledger.uncollected()[0] == READINGS and 0 < len(shipped) <= len(READINGS)


def test_a_replacement_gets_its_own_key_and_a_copy_of_anothers_file_uses_none(fleet):
    told = load_config(path := fleet / "s2" / "stake.toml").told
    path.unlink()
    path.write_text(stake_text(str(fleet / "scenario.toml"), "s2", {}))
    assert told.receipt_key and load_config(path).told == told
    path.write_text((fleet / "s3" / "stake.toml").read_text().replace('id = "s3"', 'id = "s2"'))
    assert load_config(path).told == replace(told, receipt_key=None, number=None)
