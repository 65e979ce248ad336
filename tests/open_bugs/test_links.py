"""Open bugs in what the central map takes readings and inspections to show."""

import numpy as np

from benchmarks import staged
from icestake.field.survey import Survey
from tests.field.support import clear_m, write
from tests.open_bugs.marks import expect_failure


def test_a_field_of_gaps_is_barred_though_the_ice_between_them_shrinks_as_much(tmp_path, request):
    xy = staged.grid(10, 9, np.random.default_rng(8), 0.2)
    by_m = np.outer(1.05 * ((xy[:, 0] + 22) // 45 - xy[:, 0] / 45), (1, 0))
    ground = Survey([write(tmp_path, lambda hour: xy + by_m * hour / 1920, 1920, 12)]).at().ground()
    expect_failure(request, "no ground is gained, and no line stands out")
    assert not clear_m(ground, [(203, 45), (203, 315)])
