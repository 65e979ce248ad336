"""Where frames collide, a crowd leaves the air to a closed backbone."""

import numpy as np

from icestake.stake.ports import Frame
from icestake.stake.radio import wire
from icestake.stake.radio.backbone import CROWD, FEWEST_PLACES, Backbone
from icestake.stake.radio.outbox import Outbox
from icestake.stake.radio.spacing import CLEAR, LISTENER
from tests.stake.plots import SPACING_M, Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

FIELD_RADIO = {"range_m": 120.0, "max_frame_bytes": 128, "frame_overhead_bytes": 21, "collisions": True}


def hellos(senders, spacing=0):
    return [wire.Message(sender, 0, 0.0, 0, b"", spacing=spacing) for sender in senders]


def elected(own: int, among: int, has_gps: bool = False, collides: bool = True) -> Backbone:
    backbone = Backbone(own, collides)
    backbone.hear(hellos(set(range(among)) - {own}), 3, has_gps)
    return backbone


def test_all_speak_on_plain_ground_and_the_lowest_addresses_in_a_crowd():
    assert not any(elected(own, CROWD).is_listener for own in range(CROWD))
    assert [own for own in range(200) if not elected(own, 200).is_listener] == list(range(FEWEST_PLACES))


def test_a_gps_stake_speaks_in_any_crowd_and_so_do_all_where_frames_never_collide():
    assert not elected(199, 200, has_gps=True).is_listener
    assert not elected(199, 200, collides=False).is_listener


def test_a_count_that_creeps_up_later_costs_no_place():
    backbone = Backbone(20, True)
    backbone.hear(hellos([*range(10), *range(100, 200)]), 3, False)
    backbone.hear(hellos(range(10, 20)), 30, False)
    assert backbone.is_member


def test_listeners_take_the_places_of_a_backbone_that_has_died_lowest_first():
    first, last = elected(20, 200), elected(150, 200)
    for number in range(4, 8):
        for each in (first, last):
            each.hear(hellos(range(160, 200), LISTENER), number, False)
    assert first.is_member and last.is_listener


def test_a_listener_stays_one_while_its_backbone_is_heard():
    backbone = elected(20, 200)
    for number in range(4, 100):
        backbone.hear(hellos(range(160, 180), LISTENER) + hellos(range(10)), number, False)
    assert backbone.is_listener


def test_a_frame_says_that_its_sender_is_a_listener():
    framer, deframer = wire.Framer(1, 0, 0, 5, 107, 21), wire.Deframer(2, 5, 10.0)
    for number in range(1, 2 * wire.SERIALS):
        framer.spacing = LISTENER if number % 3 else CLEAR
        (message,) = deframer.messages([Frame(0.0, each) for each in framer.frames(b"")])
        assert (message.spacing, message.serial) == (framer.spacing, number % wire.SERIALS)


def test_a_step_goes_before_other_news_but_not_for_ever_nor_before_an_alarm():
    outbox = Outbox(is_strained=True)
    outbox.post(wire.PATCH, None, b"patch", eager=1)
    outbox.post(wire.BASELINES, None, b"rider", eager=0)

    def order() -> list[int]:
        outbox.withdraw(wire.BELIEF, None)
        outbox.post(wire.BELIEF, None, b"belief", eager=1)
        return [item.kind for item in outbox.around_step(outbox.waiting()[0])]

    assert order() == [wire.BELIEF, wire.PATCH]
    outbox.round = 20
    assert order() == [wire.PATCH, wire.BELIEF]
    outbox.post(wire.MOVED, None, b"no", eager=1)
    assert not order()


def test_a_dense_net_maps_on_a_field_radio(tmp_path):
    plot = Plot(13, 12, lambda z: 0.5 + 0 * z, receivers=6)
    plot.places *= 17 / SPACING_M
    scenario = plot.scenario(tmp_path, 70, radio=FIELD_RADIO, ranging={"range_m": 90.0, "answer_bytes": 8})
    report = judged(scenario, tmp_path / "run")
    assert all(report.promises[name].holds for name in ("honest", "budget", "durable", "widening")), report.text()
    assert np.mean(report.scores.usable[-1]) > 0.7
