"""Sites as new rows of a table of stakes, and as waypoints."""

from collections.abc import Container, Sequence
from itertools import count

import numpy as np
import pyarrow as pa
import shapely
from scipy.spatial import cKDTree

from icestake.field.export import degree_columns
from icestake.field.gis.formats import Layer
from icestake.field.survey import Survey
from icestake.field.upkeep.losses import Site
from icestake.world.run_folder import load_run_scenario
from icestake.world.tables import Stakes

_PLANE = 6  # waypoints that give a site its altitude


def site_layer(sites: Sequence[Site], survey: Survey, is_clear: np.ndarray) -> Layer:
    """Its table begins with the columns of a table of stakes."""
    stakes, xy = load_run_scenario(survey.runs[0]).stakes, np.array([each.xy for each in sites]).reshape(-1, 2)
    kinds, points = np.array([each.kind for each in sites], object), shapely.points(xy)
    columns = {"id": pa.array(_new_ids(len(sites), stakes.index), pa.string()), "x": xy[:, 0].round(1)}
    columns |= {"y": xy[:, 1].round(1), "z": np.array([_altitude_m(each, stakes) for each in xy]).round(1)}
    columns |= {"gps": (kinds == "receiver").astype(int), "gateway": (kinds == "gateway").astype(int)}
    columns |= {"planted_s": np.full(len(xy), float(round(survey.present_s))), "kind": pa.array(kinds, pa.string())}
    columns |= {"hectares": np.round([each.hectares for each in sites], 2), "on_clear_ground": is_clear}
    return Layer("sites", "Point", points, pa.table(columns | degree_columns(points, survey.crs, survey.box)))


def _new_ids(wanted: int, taken: Container[str]) -> list[str]:
    names = (name for number in count(1) if (name := f"new-{number}") not in taken)
    return [next(names) for _ in range(wanted)]


def _altitude_m(xy: np.ndarray, stakes: Stakes) -> float:
    """The ice flows under a surface that stays, so the waypoints round a place still give its height."""
    if not len(planned := np.flatnonzero(np.isfinite(stakes.x))):
        return float(np.median(stakes.z))
    near = planned[cKDTree(stakes.xy[planned]).query(xy, range(1, min(_PLANE, len(planned)) + 1))[1]]
    middle, z = stakes.xy[near].mean(axis=0), stakes.z[near]
    return float(z.mean() + (xy - middle) @ np.linalg.lstsq(stakes.xy[near] - middle, z - z.mean(), 0.05)[0])
