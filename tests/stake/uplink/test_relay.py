import math
from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.stake.model import model_of
from icestake.stake.ports import Alarm, DataSheet, Ellipse, Estimate, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.uplink import frames, parcels
from icestake.stake.uplink.relay import Relay

MODEL = model_of(DataSheet(), (0.0, 0.0, 3e3, 3e3), 60.0)
START_S = 7200.0
PARCEL = next(parcels.pack_readings([Reading(3, 4, 60.0, 45.0)], 100))


class Net:
    """Stake 1 is the gateway. `links` are pairs of a sender and a hearer."""

    def __init__(self, count, links):
        self.links, self.now_s = links, START_S
        self.budgets = {n: Budget(MODEL.sheet.radio, 60.0, 0.0) for n in range(1, count + 1)}
        self.relays = {n: Relay(n, n == 1, MODEL, budget, 0) for n, budget in self.budgets.items()}
        self.heard = {n: [] for n in self.relays}

    def run(self, rounds):
        receipts = []
        for _ in range(rounds):
            self.now_s += 60
            receipts += [(n, code) for n in self.relays for code in self.wake(n)]
        return receipts

    def wake(self, n):
        self.budgets[n].refill(self.now_s)
        receipts = self.relays[n].hear(self.now_s, self.heard[n])[0]
        self.heard[n], sent = [], self.relays[n].speak()
        for hearer in (b for a, b in self.links if a == n):
            self.heard[hearer] += sent
        return receipts


def test_a_parcel_goes_round_a_one_way_link_and_its_receipt_comes_back():
    net = Net(4, [(1, 2), (2, 1), (1, 3), (2, 3), (3, 2), (3, 4), (4, 3)])
    net.relays[4].post(PARCEL, frames.URGENT)
    net.run(10)
    assert net.relays[1].arrived == [PARCEL] and not any(relay.queue for relay in net.relays.values())
    net.relays[1].trail.hear_receipt(parcels.code_of(PARCEL), None)
    assert (4, parcels.code_of(PARCEL)) in net.run(16)


def test_a_parcel_goes_within_three_rounds_of_its_routes_return():
    for outage in range(70, 94):
        net = Net(2, links := [(1, 2), (2, 1)])
        net.run(10)
        net.links = []
        net.relays[2].post(PARCEL, frames.ROUTINE)
        net.run(outage)
        net.links, net.relays[1] = links, Relay(1, True, MODEL, net.budgets[1], 0)
        net.run(3)
        assert net.relays[1].arrived == [PARCEL]


def test_relays_that_wake_only_when_they_ask_to_pass_a_stream_in_every_other_round_and_then_rest():
    net, wakes = Net(4, [(a, b) for a in range(1, 5) for b in (a - 1, a + 1) if 1 <= b <= 4]), Counter()
    net.run(10)
    sent = [next(parcels.pack_readings([Reading(3, 4, 60.0 * n, 45.0)], 100)) for n in range(60)]
    for number in range(100):
        net.now_s += 60
        for n, relay in net.relays.items():
            is_roused = any(each.fits(frame) for each in relay.wake_on for frame in net.heard[n])
            if (is_posted := n == 4 and number < len(sent)) or is_roused or relay.due_s <= net.now_s:
                wakes[n] += 1
                if is_posted:
                    relay.post(sent[number], frames.BULK)
                net.wake(n)
    assert net.relays[1].arrived == sent and max(wakes[n] for n in (1, 2, 3)) <= 34
    assert all(relay.due_s == math.inf for relay in net.relays.values())


@settings(deadline=None)
@given(st.lists(st.tuples(st.binary(min_size=4, max_size=4), st.lists(st.tuples(st.integers(0, 7), st.binary())))))
def test_junk_behind_a_sound_checksum_does_not_stop_a_relay(junk):
    net = Net(2, [(1, 2), (2, 1)])
    for numbers, sections in junk:
        header = frames.Header(b"\x09\0\0", b"\x02\0\0", *numbers)
        net.heard[2].append(frames.seal(header, [(kind, body[:255]) for kind, body in sections], 0))
        net.run(1)
    net.relays[2].post(PARCEL, frames.URGENT)
    net.run(120)
    assert PARCEL in net.relays[1].arrived


@given(st.sets(st.tuples(st.integers(1, 3), st.integers(4, 9), st.integers(0, 10**8))), st.integers(30, 200))
def test_readings_come_back_exactly_from_parcels_of_any_size(names, most_bytes):
    readings = [Reading(a, b, float(t_s), t_s % 9000 / 100) for a, b, t_s in names]
    packed = list(parcels.pack_readings(readings, most_bytes))
    assert all(len(each) <= most_bytes for each in packed)
    assert sorted(reading for each in packed for reading in parcels.unpack_readings(each)) == sorted(readings)


def alarm(origin, kind):
    estimate = Estimate(0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 1.0, 1.0, 0.0),))
    return parcels.pack_report(parcels.Report(origin, 0.0, estimate, None, [Alarm(1, kind, True)], False), MODEL)[0]


def test_a_flood_of_alarms_lets_the_survey_save_up_for_a_frame_and_an_opening_goes_first():
    net = Net(2, [(1, 2), (2, 1)])
    net.run(10)
    budget = net.budgets[2]
    budget.spend(budget.available)
    budget.agenda.post_bytes(Priority.SURVEY, MODEL.sheet.radio.max_frame_bytes)
    for parcel in (*(alarm(origin, "cut") for origin in range(100)), alarm(0, "opening")):
        net.relays[2].post(parcel, frames.URGENT)
    net.run(3)
    assert budget.available >= MODEL.sheet.radio.max_frame_bytes
    assert net.relays[1].arrived[0] == alarm(0, "opening")


def test_a_report_gets_through_a_busy_mesh_that_takes_every_byte_and_readings_wait():
    net = Net(2, [(1, 2), (2, 1)])
    net.run(10)
    budget, relay = net.budgets[2], net.relays[2]
    budget.agenda.post_bytes(Priority.SURVEY, MODEL.sheet.radio.max_frame_bytes)
    budget.agenda.post_bytes(Priority.SETTLING, int(budget.depth))
    relay.post(alarm(0, "cut"), frames.ROUTINE)
    relay.post(PARCEL, frames.BULK)
    net.run(20)
    assert net.relays[1].arrived == [alarm(0, "cut")]
