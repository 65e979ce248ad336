"""No survey is planned or provisioned in which one obstacle could move a district unnoticed."""

import numpy as np
import pytest
import shapely
from click.testing import CliRunner

import icestake
from icestake.cli import main
from icestake.field.plan.joints import JOINT_LINKS, links_of, weak_parts
from tests.field.plan.test_terrain import CRS, EAST, NORTH, save
from tests.stake.net import CORNERS, grid
from tests.world import support

DISTRICT = {f"far {name}": place + 210 for name, place in grid().items()}


def provision(path):
    return CliRunner().invoke(main, ["provision", str(path), "--start", "2027-07-03", "--out", str(path.parent / "f")])


def survey(folder, places, gps):
    stakes = [{"x": EAST + z.real, "y": NORTH + z.imag, "gps": int(name in gps)} for name, z in places.items()]
    return support.write(folder, stakes, {}, crs=CRS)


def test_a_district_on_few_links_is_refused_until_it_has_a_receiver(tmp_path):
    result = provision(survey(tmp_path, grid() | DISTRICT, CORNERS))
    assert result.exit_code == 2 and "16 stakes" in result.output and "of the 8 links" in result.output
    assert provision(survey(tmp_path, grid() | DISTRICT, (*CORNERS, "far 2,2"))).exit_code == 0


@pytest.mark.parametrize(
    ("bank", "other", "is_refused"), [(450 + 60j, "0,1", True), (410 + 60j, "0,1", False), (450 + 60j, "6,1", False)]
)
def test_a_receiver_on_under_four_links_is_refused_unless_another_is_near(tmp_path, bank, other, is_refused):
    strip = {name: place for name, place in grid(10).items() if place.imag < 150}
    result = provision(survey(tmp_path, strip | {"bank": bank}, ("1,1", "1,2", other, "bank")))
    assert result.exit_code == 2 * is_refused and ("of the 4 links" in result.output) == is_refused


@pytest.mark.parametrize("joint", [0, 1, JOINT_LINKS - 1, JOINT_LINKS])
def test_a_part_between_two_others_is_weak_by_its_links_to_both(joint):
    clique = np.column_stack(np.triu_indices(12, 1))
    across = [(12 + n, 24 * (n % 2) + n) for n in range(joint)]
    links = np.vstack([clique, clique + 12, clique + 24, [(11, 35)], *across])
    parts = weak_parts(links, np.isin(np.arange(36), (0, 1, 24, 25)))
    expected = [(list(range(12, 24)), joint)] if 0 < joint < JOINT_LINKS else []
    assert [(sorted(part.rows), len(part.joint)) for part in parts] == expected


@pytest.mark.parametrize("seed", range(3))
def test_a_plan_with_more_basins_than_receivers_thickens_its_joints(tmp_path, seed):
    basins = [shapely.box(0, 0, 400, 400), *(shapely.box(460, y, 660, y + 130) for y in (-60, 135, 330))]
    necks = [shapely.box(400, y, 460, y + 20) for y in (10, 190, 370)]
    ice = shapely.affinity.translate(shapely.union_all([*basins, *necks]), EAST, NORTH)
    plan = icestake.plan(save(tmp_path / "ice.gpkg", ice), stakes=100, gps=2, max_speed_m_per_day=3, seed=seed)
    stakes = plan.survey.stakes
    assert len(stakes) == 100 and shapely.contains_xy(ice, stakes.x, stakes.y).all()
    assert np.bincount(links_of(stakes.xy, 90.0).ravel())[stakes.gps].min() >= 4
    assert provision(plan.write(tmp_path / "plan")).exit_code == 0


def test_a_plan_whose_joints_could_not_be_thickened_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("icestake.field.plan.planner.strengthened", lambda places, *_: places)
    outline = save(tmp_path / "ice.gpkg", shapely.box(EAST, NORTH, EAST + 4000, NORTH + 30))
    with pytest.raises(icestake.UserError, match="spacing is too wide"):
        icestake.plan(outline, stakes=80, gps=3, range_m=130)
