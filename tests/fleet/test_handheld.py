"""A real handheld's console on pseudo-terminals, by a clock that the test turns."""

import select
import shutil
import time
from contextlib import ExitStack, closing
from dataclasses import replace
from datetime import UTC, datetime

import numpy as np
import pytest
import shapely

from icestake.engines.device.config import load_config
from icestake.engines.device.gps import Receiver
from icestake.engines.device.port import Port
from icestake.engines.device.radio import Radio, pack
from icestake.engines.device.updates import Updates
from icestake.field.export import route_layer
from icestake.field.gis.formats import write_layers
from icestake.field.ground import Ground, Hazard
from icestake.field.handheld_map import Avoided, RuledOut, Sighting, blank_map, read_handheld_map
from icestake.fleet.handheld import Console, MapTable
from icestake.stake.flood import relay
from icestake.stake.hazard_map.grid import Chart
from icestake.stake.hazard_map.handheld import Handheld, Outlook, Waiting
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S
from icestake.stake.radio import wire
from tests.engines.device.bench import Cable, gga
from tests.engines.device.conftest import CONFIG
from tests.field.test_commands import icestake

X, Y = 500_000, 5_149_603  # where the receiver is
BAR = shapely.box(X + 100, Y - 50, X + 140, Y + 50)
WAY = "--from", f"{X - 50},{Y}", "--to", f"{X + 50},{Y}"


class Team:
    """Also the computer's clock. The stakes' word is `until_s`, in cells of 20 m, for 400 m each way."""

    speedup = 1.0

    def __init__(self, folder, stack):
        (folder / "handheld.toml").write_text(CONFIG)
        self.config = config = load_config(folder / "handheld.toml")
        self.t_s, self.fast_s, self.said, self.until_s = 3960, 0.0, [], np.full((40, 40), 1e9)
        self.hedged_until_s, self.forgotten_s, self.booked = np.zeros((40, 40)), -np.inf, []
        self.outlook = Outlook(None, Waiting.NOTHING)
        self.paths = {"file": folder / "map.json", "page": folder / "map.html", "route": folder / "route.gpx"}
        self.nothing = Ground(0.0, config.crs, config.told.box, shapely.Polygon())
        self.paths["ground"] = folder / "ground.json"
        blank_map("trial", self.nothing).save(self.paths["ground"])
        self.cables = {name: Cable(folder / name) for name in ("radio", "gps")}
        self.ports = {name: stack.enter_context(closing(Port(name, str(folder / name), 9600))) for name in self.cables}
        for cable in self.cables.values():
            stack.callback(cable.unplug)

    def timer_s(self):
        return self.t_s

    def now_s(self):
        return self.t_s + self.fast_s

    def switch_on(self, **keys):
        config, told = self.config, self.config.told
        sheet = replace(told.sheet, gps=replace(told.sheet.gps, interval_s=1.0))
        receiver = Receiver(self.ports["gps"], config._replace(told=replace(told, sheet=sheet)), self)
        radio, blank = Radio(self.ports["radio"], told, self), blank_map("trial", self.nothing)
        self.console = Console(
            Updates(lambda _: config, self),
            self,
            radio,
            receiver,
            blank,
            self.paths,
            self.said.append,
            MapTable(ground="-", **keys),
        )

    def tell(self, name, line):
        self.console._poll(0.0)
        self.cables[name].write(line)
        assert select.select([self.ports[name]], [], [], 60)[0]
        self.console._poll(0.0)

    def hear(self, t_s):
        """A stake's flood, at that time of the survey."""
        told = self.config.told
        survey = wire.survey_seed(model_of(told.sheet, told.box, told.round_s), told.survey)
        self.tell("radio", pack("HEARD", 0, relay.pack(survey, 0, b"", 0, 1 + int(t_s // told.round_s)).hex()))

    def chart(self):
        none = np.zeros((40, 40), bool)
        rasters = self.until_s, none, none, self.hedged_until_s
        return Chart(complex(X - 400, Y - 400), 20, *rasters, forgotten_s=self.forgotten_s)

    def write_route(self, *points):
        """In metres from the receiver."""
        way = shapely.LineString(np.add(points, (X, Y)))
        layer = route_layer(way, replace(self.nothing, vouched=way.buffer(99)), 5.0)
        write_layers(self.paths["route"], [layer], self.config.crs, self.config.told.box)

    def last_said(self):
        return read_handheld_map(self.paths["file"]).outlook

    def live(self, rounds, quality=1):
        """Returns the saved map's ground."""
        for _ in range(rounds):
            for _ in range(3):
                self.t_s += 20
                self.tell("gps", gga(9.0, 46.5, quality, t_s=self.t_s))
            self.console._wake()
        return read_handheld_map(self.paths["file"]).ground()

    def save_a_bar(self, area=BAR):
        blank_map("trial", self.nothing.avoiding([Hazard("crevasse", "opening links", area)])).save(self.paths["file"])

    def warnings(self, words):
        return [line for line in self.said if "WARNING" in line and words in line]


@pytest.fixture
def team(tmp_path, monkeypatch):
    with ExitStack() as stack:
        team = Team(tmp_path, stack)
        monkeypatch.setattr(Handheld, "chart", lambda _: team.chart())
        monkeypatch.setattr(Handheld, "outlook", lambda _: team.outlook)
        team.switch_on()
        yield team


@pytest.mark.parametrize(
    ("fast_s", "how"), [(-1200, "0 h 20 min slow"), (-120, "0 h 02 min slow"), (7200, "2 h 00 min fast")]
)
def test_it_vouches_for_nothing_until_its_clock_is_set_right(team, fast_s, how):
    team.fast_s = fast_s
    assert team.live(3).clear.is_empty and team.warnings(how)
    team.fast_s = 20
    assert team.live(2).clear.area and any("Ended: this computer's clock" in line for line in team.said)


def test_it_says_so_if_its_date_is_a_whole_day_off(team):
    team.fast_s = DAY_S
    for _ in range(20):
        team.hear(team.t_s)
    assert team.live(2).clear.is_empty and team.warnings("check this computer's date")
    team.fast_s = 0
    team.hear(team.t_s)
    assert team.live(2).clear.area


def test_a_frame_that_waited_while_the_computer_was_held_up_is_dated_from_before(team, monkeypatch):
    heard = []
    team.live(2)
    monkeypatch.setattr(Handheld, "wake", lambda _, now_s, frames: heard.extend(frames) or [])
    team.cables["radio"].write(pack("HEARD", 0, "10" * 20))
    assert select.select([team.ports["radio"]], [], [], 60)[0]
    came_s, team.t_s = team.t_s, team.t_s + 50
    team.console._poll(0.0)
    team.console._wake()
    assert [each.t_s for each in heard] == [came_s]


def test_it_says_when_the_team_may_leave_how_far_and_what_it_waits_for(team, monkeypatch):
    monkeypatch.setattr(Handheld, "book_route", lambda _, points, speed: team.booked.append((points[-1], speed)))
    team.write_route((0, 0), (390, 0))
    team.until_s[:], team.outlook = 0, Outlook(7200.0, Waiting.BOOKING)
    team.live(2)
    assert team.last_said() == "WAIT until 2 h 00 min: the way is clear for 0 of 390 m; its booking is on its way"
    team.until_s[:, :30], team.outlook = 1e9, Outlook(0.0, Waiting.NOTHING)
    team.live(1)
    assert team.last_said() == "GO: the way is clear for 200 of 390 m; stakes have not vouched for the ground there"
    team.until_s[:] = 1e9
    team.save_a_bar(shapely.box(X + 60, Y - 50, X + 80, Y + 50))
    team.switch_on()
    team.live(2)
    assert team.last_said().startswith("WAIT: the way is clear for 60 of 390 m; a crevasse bars it there")
    team.write_route((0, 0), (0, 100), (390, 100))
    team.live(2)
    assert (
        team.last_said() == "GO: the way is clear to its end, 490 m on"
        and team.last_said() in team.said[-2] + team.said[-1]
    )
    assert np.hstack(team.booked[-1]) == pytest.approx([X + 390, Y + 100, 30 / 3.6], abs=0.1) and len(team.booked) == 3
    team.write_route((0, 300), (390, 300))
    team.live(1)
    assert team.last_said() == "the team is 300 m from its route" and len(team.booked) == 3


def test_two_teams_with_one_file_do_not_replace_each_others_bookings(team):
    keys = set()
    for _ in range(3):
        team.switch_on()
        team.live(1)
        keys.add(team.console._handheld._key)
    assert len(keys) > 1


@pytest.mark.parametrize("needs_office", [False, True])
def test_from_the_third_day_it_asks_for_the_offices_file_and_can_be_set_to_need_it(team, needs_office):
    team.switch_on(needs_office=needs_office)
    assert team.live(2).clear.area and not team.warnings("office")
    team.t_s += 2 * DAY_S
    team.switch_on(needs_office=needs_office)
    assert team.live(2).clear.is_empty == needs_office and team.warnings("no recent file from the office")


def test_hedged_ground_is_shown_only_while_the_offices_readings_rule_a_gap_out(team):
    def load(read_s, stale=(), first_s=0.0):
        stakes = [(X + x, Y + y, read_s, first_s) for x in range(-400, 400, 45) for y in range(-400, 400, 45)]
        sound = RuledOut(t_s=team.t_s, area=shapely.box(X - 400, Y - 400, X + 200, Y + 400), stakes=[*stakes, *stale])
        blank_map("trial", team.nothing).model_copy(update={"ruled_out": sound}).save(team.paths["ground"])
        return team.live(2).clear

    team.t_s, team.hedged_until_s, team.until_s = 30 * DAY_S, team.until_s, team.hedged_until_s
    team.switch_on()
    assert team.live(2).clear.is_empty and team.warnings("clear but for its history")
    clear = load(team.t_s - DAY_S, [(X - 200, Y, 0.0, 0.0)])
    assert clear.contains(shapely.Point(X, Y).buffer(100)) and clear.bounds[2] <= X + 200
    assert not clear.intersects(shapely.Point(X - 200, Y).buffer(45))
    assert read_handheld_map(team.paths["file"]).ruled_out is None
    team.forgotten_s = team.t_s - DAY_S / 2  # a wipe since those readings
    assert team.live(1).clear.is_empty and load(team.t_s, first_s=team.forgotten_s - 30).is_empty
    assert load(team.t_s).area
    team.t_s += 4 * DAY_S
    team.switch_on()
    assert team.live(2).clear.is_empty


@pytest.mark.parametrize("is_restarted", [False, True])
def test_without_a_fix_its_file_has_the_hazards_and_no_clear_ground(team, is_restarted):
    team.save_a_bar()
    team.switch_on()
    assert team.live(2).clear.area and "Route: 100 m" in icestake("route", team.paths["file"], *WAY)
    if is_restarted:
        team.switch_on()
    assert team.live(1, quality=0).of_kind("crevasse")[0].area.covers(BAR)
    assert "no ground is clear" in icestake("route", team.paths["file"], *WAY, status=1)
    assert team.live(2).clear.area


def test_the_file_of_one_that_has_stopped_expires_by_the_wall_clock(team, tmp_path, monkeypatch):
    team.until_s[:] = team.t_s + 7200
    team.live(2)
    copy, now_s = shutil.copy(team.paths["file"], tmp_path / "copy.json"), time.time()
    monkeypatch.setattr(time, "time", lambda: now_s + 1800)
    assert "STOPPED 0 h 3" in icestake("route", copy, *WAY)
    monkeypatch.setattr(time, "time", lambda: now_s + 7200)
    assert "no ground is clear" in icestake("route", copy, *WAY, status=1)


@pytest.mark.parametrize("pace", [0.55, 0.68, 0.9, 0.99])
def test_a_backlog_of_sentences_is_warned_of_before_it_is_seven_seconds_long(team, pace):
    team.live(2)
    began_s = team.t_s
    while (team.t_s - began_s) * (1 - pace) < 6.5:
        team.t_s += 1
        team.tell("gps", gga(9.0, 46.5, t_s=began_s + pace * (team.t_s - began_s)))
    for _ in range(600):  # the queue is full, and grows no longer
        team.t_s += 1
        team.tell("gps", gga(9.0, 46.5, t_s=team.t_s - 7))
    assert team.warnings("come late") and team.live(0).clear.is_empty and team.console._is_lost
    assert team.live(1).clear.area


def test_one_sentence_with_a_wrong_time_costs_no_other(team):
    team.live(2)
    for off_s in (0, 3000, 0, 0, -3000, 0, 0):
        team.t_s += 30
        team.tell("gps", gga(9.0, 46.5, t_s=team.t_s + off_s))
        assert (team.console._fix.t_s == team.t_s) == (off_s == 0)


@pytest.mark.parametrize("days", [1 / 3, 2, 30])
def test_one_that_starts_again_keeps_the_bars_of_its_saved_map(team, days):
    team.save_a_bar()
    team.t_s = days * DAY_S - 120
    team.switch_on()
    (bar,) = team.live(2).hazards
    assert bar.area.bounds == pytest.approx(BAR.buffer(3 * days).bounds, abs=0.01)


def test_a_wrong_date_does_not_widen_them_for_good(team):
    team.save_a_bar()
    for team.fast_s in (365 * DAY_S, -365 * DAY_S, 0):
        team.switch_on()
        (bar,) = team.live(2).hazards
    assert BAR.buffer(1).covers(bar.area) and bar.area.covers(BAR)


def test_they_end_after_120_rounds_and_only_where_stakes_have_drawn_the_ground_again(team, monkeypatch):
    monkeypatch.setattr("icestake.fleet.handheld.write_ground_page", lambda *_: None)
    team.save_a_bar(BAR | (far := shapely.affinity.translate(BAR, 900)))
    team.switch_on()
    assert not team.live(120).clear.intersects(BAR)
    ground = team.live(2)
    assert ground.clear.covers(BAR) and ground.hazards[0].area.covers(far)


def test_a_saved_map_that_cannot_be_read_is_named(team):
    team.paths["file"].write_bytes(b"\0" * 99)
    team.switch_on()
    assert team.live(2).clear.area and team.warnings("map.json")


def test_a_warning_that_stands_is_given_again_when_more_ground_closes(team):
    points = '<rtept lon="8.994" lat="46.5"/><rtept lon="9.004" lat="46.5"/>'  # it begins outside the stakes
    team.paths["route"].write_text(f'<gpx version="1.1" creator="team"><rte>{points}</rte></gpx>')
    team.until_s[:, (17, 28)] = 0  # the first is behind the team
    team.live(2)
    team.said.clear()
    team.live(2)
    assert not team.said
    team.until_s[:, 22] = 0
    team.live(3)
    (route,), (_,) = team.warnings("the route is cut by uncertain ground"), team.warnings("within 50 m")
    assert f"at {X + 40},{Y} and {X + 160},{Y}." in route


def test_it_bars_what_the_offices_file_bars_for_as_long_as_that_does(team):
    blank, seen = blank_map("trial", team.nothing), Sighting(t_s=team.t_s - 10 * DAY_S, area=BAR)
    bar = Avoided(kind="crevasse", name="1", area=BAR, seen=seen, is_loaded=True)
    assert team.live(3).clear.contains(BAR)
    blank.model_copy(update={"hazards": [bar]}).save(team.paths["ground"])
    carried = BAR.buffer(9 * team.config.told.sheet.terrain.max_speed_m_per_day)
    assert not team.live(1).clear.intersects(carried)
    team.paths["ground"].write_text("{")
    assert not team.live(1).clear.intersects(carried) and team.warnings("office's bars")
    blank.save(team.paths["ground"])
    team.switch_on()
    assert team.live(3).clear.contains(BAR)


def test_an_older_file_takes_no_listed_crevasse_away_even_after_a_restart(team):
    def load(t_s, *areas):
        bars = [
            Avoided(kind="crevasse", name="1", area=each, seen=Sighting(t_s=t_s, area=each), is_loaded=True)
            for each in areas
        ]
        blank_map("trial", team.nothing).model_copy(update={"t_s": t_s, "hazards": bars}).save(team.paths["ground"])
        return team.live(2).clear

    assert not load(3000.0, BAR).intersects(BAR) and not team.warnings("older")
    assert not load(1000.0).intersects(BAR) and team.warnings("older than one that it has had")
    team.switch_on()
    assert (clear := team.live(3).clear).area and not clear.intersects(BAR)
    assert load(3500.0).contains(BAR)


def give(team, news_s, written_s, *bars, **keys):
    """An office's file, whose `bars` are ids of recorded hazards, or else crevasses. Returns the clear ground."""
    seen, edition = Sighting(t_s=team.t_s, area=BAR), (news_s, written_s)
    common = {"area": BAR, "seen": seen, "is_loaded": True, "edition": edition}
    hazards = [Avoided(kind="hazard" if each else "crevasse", name=f"{each}: a moulin", **common) for each in bars]
    about = {"t_s": team.t_s, "edition": edition, "designation": team.config.told.survey, "hazards": hazards}
    blank_map("trial", team.nothing).model_copy(update=about | keys).save(team.paths["ground"])
    return team.live(2).clear


@pytest.mark.parametrize(("news_s", "written_s"), [(3000, 4), (2000, 9)], ids=["earlier", "by a stale copy"])
def test_a_file_that_was_written_from_no_more_news_takes_no_bar_away(team, news_s, written_s):
    give(team, 3000, 5, "")
    assert not give(team, news_s, written_s).intersects(BAR) and team.warnings("older")
    assert give(team, 3000, 6).contains(BAR)


def test_only_its_withdrawal_ends_a_recorded_hazard(team):
    give(team, 3000, 5, "3f9c1e07a2b4")
    assert not give(team, 3000, 4).intersects(BAR) and team.warnings("older")
    assert not give(team, 3900, 6).intersects(BAR) and team.warnings("lacks a recorded hazard")
    team.switch_on()
    assert (clear := team.live(3).clear).area and not clear.intersects(BAR)
    assert give(team, 3900, 7, withdrawn=["3f9c1e07a2b4"]).contains(BAR)
    assert not give(team, 3950, 8, "3f9c1e07a2b4").intersects(BAR)  # that withdrawal was a mere copy's


def test_it_reads_the_keys_that_its_first_install_takes_for_comments(tmp_path):
    (path := tmp_path / "handheld.toml").write_text(f'{CONFIG}[map]\nground = "ground.json"\n#0.12+ needs_office = 3\n')
    assert "map.needs_office" in icestake("handheld", path, status=2)


@pytest.mark.parametrize(
    ("keys", "why"),
    [
        ({"designation": "last|2025-07-03T00:00:00+00:00|EPSG:32632"}, "another survey"),
        ({"designation": None, "edition": None, "start": datetime(2025, 7, 3, tzinfo=UTC)}, "another survey"),
        ({"is_simulated": True}, "simulated"),
        ({"edition": (9 * DAY_S, 6)}, "is dated"),
        ({"designation": None, "edition": None, "t_s": 9 * DAY_S}, "is dated"),
    ],
    ids=["last season's", "the same of 0.11.0", "a forecast", "from the future", "the same by 0.11.0"],
)
def test_a_file_from_elsewhere_lifts_no_bar_even_after_a_restart(team, keys, why):
    give(team, 3000, 5, "")
    assert not give(team, 3900, 6, **keys).intersects(BAR) and team.warnings(why)
    team.switch_on()
    assert not team.live(3).clear.intersects(BAR)


@pytest.mark.parametrize("is_of_0_11_0", [False, True])
def test_it_takes_the_file_of_an_office_whose_survey_has_grown(team, is_of_0_11_0):
    x0, y0, x1, y1 = team.config.told.box
    keys = {"designation": None, "edition": None, "start": team.config.start} if is_of_0_11_0 else {}
    assert not give(team, 3000, 5, "", box=(x0, y0, x1 + 1000, y1), **keys).intersects(BAR)
    assert not team.warnings("office's bars")


def test_ground_that_comes_and_goes_beside_a_standing_team_is_warned_of_once_and_a_crevasse_at_once(team):
    team.live(2)
    for until_s in (0, 1e9) * 4:
        team.until_s[:, 21] = until_s
        assert team.live(2).clear.contains(shapely.Point(X + 30, Y)) == bool(until_s)
    assert len(team.warnings("within 25 m")) == 1
    bar = Avoided(kind="crevasse", name="1", area=shapely.box(X + 20, Y - 50, X + 40, Y + 50), is_loaded=True)
    blank_map("trial", team.nothing).model_copy(update={"hazards": [bar]}).save(team.paths["ground"])
    team.live(2)
    assert len(team.warnings("a crevasse is within 25 m")) == 1
    blank_map("trial", team.nothing).save(team.paths["ground"])
    team.live(32)
    assert "Ended" in team.said[-1]
