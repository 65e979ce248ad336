from dataclasses import replace
from types import SimpleNamespace

from numba import cloudpickle

from icestake.stake.flood.relay import Relay
from icestake.stake.model import model_of
from icestake.stake.ports import Alarm, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.uplink.account import Account
from icestake.stake.uplink.parcels import READ, Item
from icestake.stake.uplink.reporter import Reporter
from icestake.storage.memory import MemoryDisk
from tests.office.desk import ESTIMATE, A, B, Desk


def test_an_alarm_that_flaps_where_no_gateway_is_heard_takes_bounded_memory(tmp_path):
    told = Desk(tmp_path).told[0]
    told = replace(told, is_gateway=False)
    model, budget = model_of(told.sheet, told.box, told.round_s), Budget(told.sheet.radio, told.round_s, 0.0)
    reporter, sizes = Reporter(told, model, budget, Relay(model, budget, 0, 1), MemoryDisk(told.id), False), []
    for wake in range(4000):
        output = SimpleNamespace(estimate=ESTIMATE, fill=None, alarms=[Alarm(B, "cut", not wake % 2)])
        reporter.speak(60.0 * wake, output, None, SimpleNamespace(listens=False, crowded=False), True)
        sizes.append(len(cloudpickle.dumps(reporter)) if wake % 10 == 0 else 0)
    assert max(sizes) < 1.2 * max(sizes[:1000])


def test_a_links_two_readings_of_one_second_are_one_item_as_the_office_counts_them():
    account = Account(A)
    account.readings = dict.fromkeys([Reading(A, B, 600.2, 44.0), Reading(B, A, 600.7, 44.5)])
    assert account.items(900.0) == [Item(600.0, B, READ, True)]
