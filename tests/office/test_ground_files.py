"""An office takes up the ground's files as they now stand, with their own sidecars and no others."""

import json
import shutil

import numpy as np
import pytest
import rasterio
import shapely

from icestake.record.office_parts import flaws_of
from tests.office.desk import READINGS, Desk
from tests.office.surveys import X, Y

SIDECAR = "scenario/elevation.tif.aux.xml"


def take_up(root, name, cell_m, **options):
    """Returns the size of a cell, as GDAL reads the office's copy."""
    cells, corner = 1200 // cell_m, rasterio.Affine(cell_m, 0, X - 600, 0, -cell_m, Y + 600)
    with rasterio.open(root / name, "w", "GTiff", cells, cells, 1, "EPSG:32632", corner, "float32", **options) as file:
        file.write(np.full((cells, cells), 2900, "float32"), 1)
    crs = {"type": "name", "properties": {"name": "EPSG:32632"}}
    (root / "ice.geojson").write_text(json.dumps(shapely.Point(X, Y).buffer(300).__geo_interface__ | {"crs": crs}))
    desk = Desk(root, ground={"outline": "ice.geojson", "elevation": name})
    assert desk.take(desk.listing("crew.csv", READINGS)).exit_code == 0
    with rasterio.open(root / "office" / "scenario" / "elevation.tif") as file:
        return file.res[0]


@pytest.fixture
def office(tmp_path):
    """Its elevations have their place in a sidecar."""
    assert take_up(tmp_path, "june.tif", 10, PROFILE="BASELINE") == 10 and (tmp_path / "office" / SIDECAR).exists()
    return tmp_path / "office"


@pytest.mark.parametrize("has_checksums", [True, False], ids=["of this release", "of 0.9.0"])
def test_new_elevations_are_not_read_with_the_sidecar_of_the_old(office, has_checksums):
    if not has_checksums:
        (office / "run.json").write_text(json.dumps(json.loads((office / "run.json").read_text()) | {"checksums": {}}))
    assert take_up(office.parent, "july.tif", 5) == 5 and not flaws_of(office)


def test_a_copy_that_lacks_a_sidecar_or_has_kept_a_former_one_is_refused(office):
    laptop, stick = (shutil.copytree(office, office.with_name(name)) for name in ("laptop", "stick"))
    (stick / SIDECAR).unlink()
    take_up(office.parent, "july.tif", 5)
    shutil.copytree(office, laptop, dirs_exist_ok=True)
    assert all(SIDECAR in "".join(flaws_of(each)) for each in (laptop, stick))
