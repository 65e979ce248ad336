import math

from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.office.intake import Intake
from icestake.office.renewed import renewed_estimates
from icestake.office.spool import Arrival, Label
from icestake.stake.ports import Ellipse, Estimate, address
from icestake.stake.uplink import renewals
from icestake.stake.uplink.parcels import Report, pack_report

LABEL = Label("gateway", "", (-3e3, 5e6, 3e3, 5.003e6), 3.0)


def report(name, t_s, x, reach_m=2.0):
    estimate = Estimate(0, 0.0, x, 5.001e6, 1e-5, 0.0, 3e-5, (Ellipse(x, 5.001e6, reach_m, reach_m / 2, 0.0),), 0.4)
    return Report(address(name), t_s, estimate, None, [], False)


def in_the_office(names, reports, renewed):
    intake = Intake({address(name): name for name in names})
    sent = [*renewed, *(pack_report(each, LABEL.model)[0] for each in reports)]
    intake.add_parcels(LABEL, [Arrival(1e5, parcel) for parcel in sent])
    tables = intake.tables()
    return renewed_estimates(tables["renewals"], tables["estimates"]).to_pylist()


@settings(deadline=None)
@given(st.floats(-2e3, 2e3), st.floats(-1.5, 1.5), st.floats(0.05, 5e3), st.floats(3600, 9000))
def test_the_offices_circle_holds_the_region_that_was_renewed(x, moved, reach_m, t_s):
    last, now = report("a", 3000.0, x), report("a", t_s, x + moved * reach_m, reach_m)
    (row,) = in_the_office("a", [last], [renewals.pack(now, last)])
    off_m = math.hypot(row["x"] + row["vx"] * (t_s - row["t_s"]) - now.estimate.x, row["y"] - now.estimate.y)
    assert off_m + reach_m <= row["region"][0]["a"] + 1e-9 and row["slack_m"] <= 0.4 and row["t_s"] <= t_s


def test_a_debut_holds_its_region_and_places_the_renewals_after_it():
    first, later = report("a", 3630.0, 2500.3), report("a", 7230.0, 2501.5)
    intake = Intake({address("a"): "a"})
    sent = renewals.pack(later, first), renewals.pack_debut(first, LABEL.model)
    intake.add_parcels(LABEL, [Arrival(8000.0, parcel) for parcel in sent])
    tables = intake.tables()
    rows = tables["estimates"].to_pylist() + renewed_estimates(tables["renewals"], tables["estimates"]).to_pylist()
    for row, own in zip(rows, (first.estimate, later.estimate), strict=True):
        assert math.hypot(row["x"] - own.x, row["y"] - own.y) + 2 <= row["region"][0]["a"] < 2.5


def test_a_renewal_counts_only_near_a_report_that_the_office_has():
    """Each stake jumped by a whole turn of the place's low bits, and its report of that was lost."""
    names = [f"s{n}" for n in range(200)]
    turn_m = 4 * renewals.applied(renewals.pack(at := report("a", 7200.0, 0.0), at), at).estimate.region[0].a
    renewed = [renewals.pack(report(name, 7200.0, turn_m), report(name, 6000.0, turn_m)) for name in names]
    assert not in_the_office(names, [], renewed)
    assert not in_the_office(names, [report(name, 3000.0, 0.0) for name in names], renewed)
    assert len(in_the_office(names, [report(name, 6000.0, turn_m) for name in names], renewed)) == len(names)
