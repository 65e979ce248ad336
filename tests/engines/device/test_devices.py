"""The radio and the receiver, over a real pseudo-terminal or socket."""

import dataclasses
import math
import select
import socket
from contextlib import closing

import pytest

from icestake.engines.air.ports import RadioPort
from icestake.engines.device import port as ports
from icestake.engines.device.altimeter import Altimeter
from icestake.engines.device.config import load_config
from icestake.engines.device.gps import Receiver, read_gga
from icestake.engines.device.port import Lines, Port
from icestake.engines.device.radio import Meter, Radio, pack, unpack
from icestake.engines.secret import Signer
from icestake.stake.ports import Frame, address
from tests.engines.device.bench import gga, rmc, sentence

OWN = f"{address('S1'):012x}"


class Timer:
    t_s = 1000.0

    def timer_s(self):
        return self.t_s


@pytest.fixture
def port(cable, monkeypatch):
    monkeypatch.setattr(ports, "RETRY_S", 0.0)
    with closing(Port("device", str(cable.path), 9600)) as port:
        assert port.connect()
        yield port


def tell(cable, device, data):
    """Returns once the device has read it all."""
    cable.write(data + b"$END\n")
    read, lines = device.port.read, []
    device.port.read = lambda: (lines.extend(new := read()), [each for each in new if each != b"$END"])[1]
    while b"$END" not in lines:
        assert select.select([device.port], [], [], 60)[0]
        device.read()
    del device.port.read


def heard(cable, count):
    lines = []
    while len(lines) < count:
        assert select.select([cable.fd], [], [], 60)[0]
        lines += cable.read()
    return lines


def test_the_documented_line():
    assert pack("SEND", "01ff") == b"$SEND,01ff*0a935e85\r\n"


def test_any_damaged_byte_costs_only_its_own_line():
    first, second = pack("HEARD", 5, "0a0b"), pack("HEARD", 6, "0c0d")
    for at in range(len(first) - 2):
        for value in set(range(256)) - {first[at], *first[at : at + 1].upper()}:
            lines, good = Lines(), []
            stream = first[:at] + bytes([value]) + first[at + 1 :] + second
            for line in lines.feed(stream[:7]) + lines.feed(stream[7:]):
                try:
                    good.append(unpack(line))
                except ValueError:
                    continue
            assert good == [["HEARD", "6", "0c0d"]]


def test_frames_are_stamped_with_their_arrival_and_nonsense_is_counted(cable, port, config):
    radio = Radio(port, config.told, Timer())
    nonsense = [("HEARD", -1, "00"), ("HEARD", 0, "xy"), ("HEARD", 0, "00" * 300), ("HEARD", 0), ("READY", "0" * 12)]
    nonsense += [("RANGED", 1, "ab", "nan"), ("HEARD", "9" * 400, "00"), ("?",)]
    lines = b"".join(pack(*each) for each in nonsense)
    tell(cable, radio, b"\xff\x00boot v1.2" + pack("HEARD", 0, "02") + lines + pack("HEARD", 2500, "01"))
    assert radio.take_frames() == [Frame(997.5, b"\1"), Frame(1000.0, b"\2")]
    assert radio.bad_lines == len(nonsense)


def test_with_a_secret_only_signed_frames_are_heard_and_the_signature_is_paid_for(cable, port, path):
    path.write_text(path.read_text() + 'secret = "secret"')
    radio = Radio(port, load_config(path).told, Timer(), Signer(b"the survey's secret"))
    radio.send(b"hello")
    ((_, digits),) = heard(cable, 1)
    assert radio.meter.used_bytes(Timer.t_s) == len(digits) // 2 + 12
    forged = [b"hello".hex(), "00" + digits[2:], Signer(b"another secret").sign(b"hello").hex(), digits[-16:]]
    tell(cable, radio, b"".join(pack("HEARD", 0, each) for each in (*forged, digits)))
    assert radio.take_frames() == [Frame(1000.0, b"hello")] and radio.bad_lines == len(forged)


def test_with_a_secret_a_recorded_frame_is_not_heard_again_after_either_stake_restarts(cable, port, config, tmp_path):
    def boot():
        return Radio(port, config.told, Timer(), Signer(b"the survey's secret", tmp_path / "heard"))

    def hear(radio, *frames):
        tell(cable, radio, b"".join(pack("HEARD", 0, frame.hex()) for frame in frames))
        return [frame.payload for frame in radio.take_frames()]

    radio, neighbour, rebooted = boot(), Signer(b"the survey's secret"), Signer(b"the survey's secret")
    first, second, third = map(neighbour.sign, (b"1", b"2", b"3"))
    assert hear(radio, second, first, second) == [b"1", b"2"]
    assert hear(radio, fourth := rebooted.sign(b"4"), first) == [b"4"]
    assert hear(boot(), first, second, third, fourth) == [b"3"]


def test_a_sender_is_still_heard_when_its_counter_runs_out():
    sender, receiver = Signer(b"the survey's secret"), Signer(b"the survey's secret")
    assert all(receiver.take(sender.sign(b"frame")) for _ in range(66_000))


def test_an_answer_counts_only_for_its_own_question(cable, port, config):
    radio = Radio(port, config.told, Timer())
    radio.ask_ranges([7])
    ((_, *late),) = heard(cable, 1)
    assert radio.take_ranges() == [None]
    radio.ask_ranges([7, 8, 9])
    (_, number, _), (_, *second), (_, *third) = heard(cable, 3)
    stray = pack("RANGED", *late, 11.0) + pack("RANGED", number, "000000000008", 12.0)
    tell(cable, radio, stray + pack("RANGED", *third, 43.21) + pack("RANGED", *second, ""))
    assert radio.is_ranging
    assert radio.take_ranges() == [None, None, 43.21]


@pytest.mark.parametrize(
    ("old", "new", "is_ours"),
    [
        ("east", "west", False),
        ("2026-07-03", "2025-07-03", False),
        ("EPSG:32632", "EPSG:25832", False),
        ("EPSG:32632", "epsg:32632", True),
        ("T00:00:00Z", "T02:00:00+02:00", True),
    ],
)
def test_a_stake_of_another_survey_with_the_same_id_is_not_ranged(cable, port, path, old, new, is_ours):
    path.write_text('survey = "east"' + path.read_text())
    config = load_config(path)
    path.write_text(path.read_text().replace(old, new))
    Radio(port, load_config(path).told, Timer()).greet()
    Radio(port, config.told, Timer()).ask_ranges([address("S1")])
    (_, answers_for), (_, _, asked_for) = heard(cable, 2)
    assert (answers_for == asked_for) == is_ours


def test_a_radio_is_handed_no_more_than_the_budget(cable, port, config):
    timer = Timer()
    radio = Radio(port, config.told, timer)
    radio.meter = Meter(100)
    for timer.t_s, payload in [(0, b"a" * 50), (3000, b"b" * 26), (3600, b"c"), (3700, b"d")]:
        radio.send(payload)
    assert [bytes.fromhex(digits)[:1] for _, digits in heard(cable, 3)] == [b"a", b"b", b"d"]


def test_an_unplugged_radio_is_found_again_and_gets_no_backlog(cable, port, config):
    radio = Radio(port, config.told, Timer())
    cable.unplug()
    radio.read()
    radio.greet()
    radio.send(b"lost")
    radio.ask_ranges([7])
    assert not radio.is_ranging and not port.connect() and "No such file" in port.problem
    cable.plug()
    assert port.connect()
    radio.greet()
    assert heard(cable, 1) == [["ADDR", OWN]]
    tell(cable, radio, pack("READY", OWN))
    assert (port.problem, radio.answered_s) == (None, 1000.0)


def test_a_radio_that_reads_nothing_cannot_hold_up_the_stake(port):
    for _ in range(1000):
        port.write(b"x" * 1000)
    assert port.is_open


def test_a_radio_behind_udp(config):
    with socket.socket(type=socket.SOCK_DGRAM) as device:
        device.bind(("127.0.0.1", 0))
        device.settimeout(60)
        with closing(Port("radio", f"udp://127.0.0.1:{device.getsockname()[1]}", 1)) as port:
            radio = Radio(port, config.told, Timer())
            assert port.connect()
            radio.greet()
            line, stake = device.recvfrom(100)
            assert line == pack("ADDR", OWN)
            for datagram in (b"", pack("HEARD", 0, "07")):
                device.sendto(datagram, stake)
                assert select.select([port], [], [], 60)[0]
                radio.read()
            assert radio.take_frames() == [Frame(1000.0, b"\7")]


def test_a_stake_that_is_lent_its_dead_radios_port_lets_go_of_it(monkeypatch):
    class Unlucky(socket.socket):
        def connect(self, _):
            self.bind(("127.0.0.1", 0))
            super().connect(self.getsockname())

    monkeypatch.setattr(socket, "socket", Unlucky)
    with closing(Port("radio", "udp://127.0.0.1:7000", 1)) as port:
        assert not port.connect() and not port.is_open and port.problem == "Connection refused"


def test_the_airs_radios_are_on_ports_that_no_client_is_lent():
    with closing(RadioPort()) as radio:
        assert radio.number < 32_768  # from which Linux lends them


@pytest.mark.parametrize("quality", [1, 2, 4, 5, 9])
@pytest.mark.parametrize("place", [(9.01, 46.5), (-73.5, -49.25)])
def test_a_measured_fix_is_taken(quality, place):
    assert read_gga(gga(*place, quality, talker="GP"), 5.0)[:2] == pytest.approx(place, abs=1e-8)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (gga(9, 46.5, quality=0), "no fix"),
        (gga(9, 46.5, quality=6), "dead reckoning"),
        (gga(9, 46.5, quality=7), "manual"),
        (gga(9, 46.5, quality=8), "simulating"),
        (gga(9, 46.5, quality=""), "unknown quality"),
        (gga(9, 46.5, quality="x"), "damaged"),
        (gga(9, 46.5, satellites=3), "3 satellites"),
        (gga(9, 46.5, hdop=12.5), "HDOP"),
        (gga(9, 46.5, hdop=0.0), "HDOP"),
        (gga(9, 46.5, hdop=""), "does not give"),
        (gga(9, 46.5, satellites=""), "does not give"),
        (sentence("GPGGA,,4630.0,N,00900.0,E,1,08,1.0,,,,,,"), "no time"),
        (gga(9, 46.5).replace(b"4630", b"4631"), "damaged"),
        (gga(9, 46.5).split(b"*")[0], "damaged"),
        (gga(9, 46.5).replace(b"4630", b"46\xff0"), "damaged"),
        (sentence("GPGGA,,,,,,0,00,99.99,,,,,,"), "no fix"),
        (sentence("GPGGA,120000,,,,,1,08,1.0,,,,,,"), "no position"),
        (sentence("GPGGA,120000,4630.0,,00900.0,E,1,08,1.0,,,,,,"), "no position"),
        (sentence("GPGGA,120000,4630.0,N"), "damaged"),
    ],
)
def test_any_other_is_refused_with_its_cause(line, cause):
    with pytest.raises(ValueError, match=cause):
        read_gga(line, 5.0)


def test_fixes_are_projected_and_thinned_to_the_data_sheets_interval(cable, port, config):
    timer = Timer()
    receiver = Receiver(port, config, timer)
    for timer.t_s in range(-40, 3000, 20):  # the first two only set the pace
        tell(cable, receiver, sentence("GPGSV,1,1,00") + gga(9.01, 46.5, quality=0) + gga(9.0, 46.5, t_s=timer.t_s))
    fixes = receiver.take_fixes()
    assert [fix.t_s for fix in fixes] == [0, 540, 1140, 1740, 2340, 2940]
    assert fixes[0][1:3] == pytest.approx((500_000, 5_149_603.4), abs=1)
    assert receiver.problem is None


def test_a_receiver_that_speaks_once_an_interval_loses_no_fix(cable, port, config):
    timer, times_s = Timer(), [5, 598, 1203, 1799, 2401]
    receiver = Receiver(port, config, timer)
    for timer.t_s in [-595, *times_s]:
        tell(cable, receiver, gga(9.0, 46.5, t_s=timer.t_s))
    assert [fix.t_s for fix in receiver.take_fixes()] == times_s


def test_the_fields_after_the_hdop_do_not_matter():
    line = b"$GPGGA,202530.00,5109.0262,N,11401.8407,W,5,40,0.5,1097.36,M,-17.00,M,18,TSTR*61"
    assert read_gga(line, 5.0) == pytest.approx((-114.030678, 51.150437, 73530))


@pytest.mark.parametrize("old_s", [3 * 3600, 5 * 86400])
@pytest.mark.parametrize("ran_before", [False, True])
@pytest.mark.parametrize(("kept", "each_s"), [(1, 0.0), (200, 0.0), (200, 0.08), (40, 0.5), (10, 0.83), (200, 0.83)])
def test_sentences_that_waited_in_a_buffer_give_no_fix(cable, port, config, kept, each_s, ran_before, old_s):
    timer = Timer()
    receiver = Receiver(port, config, timer)
    for timer.t_s in range(-40 * ran_before, 0):
        tell(cable, receiver, gga(9.001, 46.5, t_s=timer.t_s))
    receiver.take_fixes()
    for number in range(kept):
        timer.t_s = old_s + number * each_s
        tell(cable, receiver, gga(9.001, 46.5, t_s=number))
    for _ in range(70):
        timer.t_s += 1
        tell(cable, receiver, gga(9.0, 46.5, t_s=timer.t_s))
    assert [round(fix.x) for fix in receiver.take_fixes()] == [500_000]


def test_a_receiver_that_hangs_on_one_sentence_gives_no_fix(cable, port, config):
    receiver = Receiver(port, config, timer := Timer())
    for timer.t_s in range(0, 200, 5):
        tell(cable, receiver, gga(9.0, 46.5, t_s=0))
    assert not receiver.take_fixes() and "current" in receiver.problem


def test_a_fix_that_grew_old_unused_is_made_up_for_at_once(cable, port, config):
    timer = Timer()
    receiver = Receiver(port, config, timer)
    for timer.t_s in range(0, 320, 20):
        tell(cable, receiver, gga(9.0, 46.5, t_s=timer.t_s))
        if timer.t_s == 280:
            assert receiver.take_fixes(160) == []
    assert [fix.t_s for fix in receiver.take_fixes(180)] == [300]


def test_an_answer_that_is_read_too_late_is_ignored(cable, port, config):
    timer = Timer()
    radio = Radio(port, config.told, timer)
    radio.ask_ranges([7], timer.t_s + 30)
    ((_, *asked),) = heard(cable, 1)
    timer.t_s += 50
    tell(cable, radio, pack("RANGED", *asked, 40.0))
    assert radio.take_ranges() == [None]


def test_one_datum_transformation_serves_the_whole_survey(cable, port, config):
    """That of Monte Mario ends at 47.1 degrees north, and the next is 81 m away."""
    told = dataclasses.replace(config.told, box=(1_612_000, 5_215_000, 1_616_000, 5_219_000))
    receiver = Receiver(port, config._replace(crs="EPSG:3003", told=told), timer := Timer())
    for timer.t_s, lat in ((0, 47.0999), (600, 47.0999), (1200, 47.1001)):
        tell(cable, receiver, gga(10.5, lat, t_s=timer.t_s))
    south, north = receiver.take_fixes()
    assert math.dist(south[1:3], north[1:3]) == pytest.approx(22.2, abs=0.1)


def costly_answers(path):
    path.write_text(path.read_text() + "[ranging]\nanswer_bytes = 6")
    return load_config(path).told


def test_a_radios_answers_are_counted_through_lost_lines_and_resets(cable, port, path):
    radio = Radio(port, costly_answers(path), Timer())
    tell(cable, radio, b"".join(pack("ANSWERED", count) for count in (40, 41, 45, -1, 2)))
    assert (radio.answers, radio.meter.used_bytes(Timer.t_s), radio.bad_lines) == (7, 42, 1)
    radio.meter = Meter(70)
    radio.ask_ranges([7])
    radio.allow(4)
    radio.allow(16)
    assert heard(cable, 3)[1:] == [["ALLOW", "4"], ["ALLOW", "10"]] and not radio.hides_answers


def test_a_stake_whose_answers_are_free_lifts_the_limit_that_its_radio_was_left_with(cable, port, path):
    path.write_text(path.read_text() + "[ranging]\nanswer_bytes = 0")
    radio = Radio(port, load_config(path).told, Timer())
    radio.allow(0)
    radio.ask_ranges([7])
    assert heard(cable, 1)[0] == ["ALLOW", "65535"]


def test_with_a_radio_that_does_not_count_its_answers_the_asker_pays_for_both_ends(port, path):
    radio = Radio(port, costly_answers(path), Timer())
    radio.ask_ranges([7, 8])
    assert radio.hides_answers and (radio.answers, radio.meter.used_bytes(Timer.t_s)) == (2, 32)


def test_an_altimeters_glitches_are_outvoted_and_its_readings_grow_old(cable, port, config):
    altimeter = Altimeter(port, config.told, timer := Timer())
    assert altimeter.is_overdue and "no altitude" in altimeter.problem
    lines = [pack("ALTITUDE", metres) for metres in (801.0, 1400, "nan", 800.5, "", 1e6, 800.75)]
    tell(cable, altimeter, b"".join([*lines, pack("ALTITUDE"), pack("HEARD", 5), b"$ALTITUDE,7*00\r\n"]))
    assert (altimeter.altitude_m, altimeter.problem) == (800.875, None)
    timer.t_s += 5 * 3600
    assert altimeter.is_overdue


@pytest.mark.parametrize(
    ("counts", "least", "most"),
    [((1200, 1202, 1201, 1203), 3, 3), ((1200, 0, 1201, 1, 2), 3, 40), ((5, 4_000_000, 6, 7), 2, 40)],
)
def test_counts_of_answers_that_come_out_of_order_cost_little(cable, port, path, counts, least, most):
    radio = Radio(port, costly_answers(path), Timer())
    tell(cable, radio, b"".join(pack("ANSWERED", count) for count in counts))
    assert least <= radio.answers <= most


def test_a_radio_that_does_not_count_its_answers_gives_none_until_it_does(cable, port, path):
    radio = Radio(port, costly_answers(path), Timer())
    radio.must_count = True
    for _ in range(4):
        radio.greet()
        radio.allow(4)
        (_, own), _ = heard(cable, 2)
    assert own != OWN
    tell(cable, radio, pack("READY", own) + pack("ANSWERED", 0))
    radio.greet()
    assert heard(cable, 1) == [["ADDR", OWN]] and not radio.bad_lines


@pytest.mark.parametrize(
    ("status", "day", "sky_s"),
    [("A", "040726", 2 * 86400 + 10), ("V", "040726", None), ("A", "", None), ("A", "990726", None)],
)
def test_a_fix_has_the_receivers_own_time_even_across_midnight(cable, port, config, status, day, sky_s):
    receiver = Receiver(port, config, timer := Timer())
    timer.t_s = 0.0
    tell(cable, receiver, sentence(f"GNRMC,235930.00,{status},4630.0,N,00900.0,E,0.0,,{day},,,A"))
    for timer.t_s in 0.0, 20.0, 40.0:
        tell(cable, receiver, gga(9.0, 46.5, t_s=timer.t_s - 30))
    assert [fix.sky_s for fix in receiver.take_fixes()] == [sky_s]


def fixes_after(cable, port, config, first, change=lambda body: body):
    receiver = Receiver(port, config, timer := Timer())
    for timer.t_s in 0.0, 20.0, 40.0:
        body = change(gga(9.0, 46.5, t_s=timer.t_s).decode()[1:].partition("*")[0])
        tell(cable, receiver, first(1783123200 + timer.t_s) + sentence(body))
    return receiver.take_fixes(), receiver


@pytest.mark.parametrize(
    ("mode", "is_taken", "is_dated"), [("A", 1, 1), ("R", 1, 1), ("", 1, 1), ("E", 1, 0), ("S", 0, 0), ("M", 0, 0)]
)
def test_a_receiver_in_simulator_mode_gives_neither_a_date_nor_a_fix(cable, port, config, mode, is_taken, is_dated):
    fixes, receiver = fixes_after(cable, port, config, lambda t_s: rmc(t_s, mode=mode))
    assert [fix.sky_s for fix in fixes] == [86440 if is_dated else None] * is_taken
    assert ("RMC" in (receiver.date_problem or "")) == (is_taken and not is_dated)


@pytest.mark.parametrize(("datum", "is_taken"), [("W84", True), ("999", False), ("TOY", False)])
def test_fixes_in_another_datum_are_refused(cable, port, config, datum, is_taken):
    fixes, receiver = fixes_after(cable, port, config, lambda _: sentence(f"GPDTM,{datum},,0.0,N,0.0,E,0.0,W84"))
    assert len(fixes) == is_taken and (is_taken or datum in receiver.problem)


@pytest.mark.parametrize(
    ("quality", "age", "is_taken"), [(4, "1.0", 1), (4, "", 1), (4, "900", 0), (2, "900", 0), (1, "900", 1)]
)
def test_a_fix_with_stale_corrections_is_refused(cable, port, config, quality, age, is_taken):
    def corrected(body):
        return body.replace(",1,9,", f",{quality},9,").removesuffix(",") + f"{age},0000"

    fixes, receiver = fixes_after(cable, port, config, rmc, corrected)
    assert len(fixes) == is_taken and (is_taken or "corrections" in receiver.problem)
