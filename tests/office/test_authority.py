"""Only the fleet's own office releases a reading."""

import json
import shutil
from functools import partial

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from icestake.office.spool import Arrival, Label, Spool, receipts_text, write_receipts
from icestake.stake.uplink.parcels import CODE_BYTES, code_of
from tests.office.desk import parcel, some

either_fleet = pytest.mark.parametrize("gateway", ["with a key", "without one"], indirect=True)


class Gateway(Spool):
    def new_receipts(self):
        return [each[:CODE_BYTES] for each in super().new_receipts()]


@pytest.fixture
def gateway(desk, request):
    desk.take = partial(desk.take, is_named=False)
    if getattr(request, "param", None) == "without one":
        return Gateway(desk.root / "west", Label.of(desk.told[0]), 3600)
    key = Ed25519PrivateKey.generate()
    (desk.root / "office.key").write_text(f"{key.private_bytes_raw().hex()}\n")
    label = Label.of(desk.told[0])._replace(office_key=key.public_key().public_bytes_raw().hex())
    return Gateway(desk.root / "west", label, 3600)


def arrive(gateway, number, t_s=9000.0):
    gateway.append(t_s, [Arrival(t_s, sent := parcel(some(number, number + 1)))])
    return [code_of(sent)]


def test_a_gateway_believes_no_receipt_that_the_fleets_key_has_not_signed(desk, gateway):
    codes = arrive(gateway, 0)
    for key in None, Ed25519PrivateKey.generate():
        write_receipts(next((desk.root / "west").glob("*.parcels")), receipts_text(codes, key))
        assert gateway.new_receipts() == []
    desk.take("west", more=["--take-over"])
    assert gateway.new_receipts() == codes and gateway.new_receipts() == []
    arrive(gateway, 0)  # the receipt was lost on its way to the stake
    desk.take("west")
    assert gateway.new_receipts() == codes


@either_fleet
def test_neither_a_trial_nor_a_copy_of_the_office_gives_receipts(desk, gateway):
    codes = arrive(gateway, 0)
    for _ in range(2):
        assert "gives no receipts" in desk.take("west", out="scratch").output and desk.held("scratch")
        shutil.rmtree(desk.root / "scratch")
    for _ in range(6):
        assert desk.take("west").exit_code == 0 and gateway.new_receipts() == []
    assert desk.take("west", more=["--take-over"]).exit_code == 0 and gateway.new_receipts() == codes
    codes = arrive(gateway, 1)
    shutil.copytree(desk.root / "office", desk.root / "copy")
    for out in "copy", "scratch", "scratch":
        assert "--take-over" in desk.take("west", out=out).output and gateway.new_receipts() == []
    assert desk.take("west", out="copy", more=["--take-over"]).exit_code == 0 and gateway.new_receipts() == codes
    arrive(gateway, 2)
    assert "--take-over" in desk.take("west").output and gateway.new_receipts() == []


def test_a_laptop_without_the_key_takes_the_readings_and_releases_none(desk, gateway):
    arrive(gateway, 0)
    (desk.root / "office.key").unlink()
    assert "office.key" in desk.take("west", more=["--take-over"]).output
    assert desk.held() and not (desk.root / "west" / "receipts").exists()


@either_fleet
def test_a_trial_that_keeps_up_with_the_gateways_for_hours_gives_no_receipts(desk, gateway):
    for quarter in range(12):
        arrive(gateway, quarter, 9000.0 + 900 * quarter)
        assert "add --take-over" in desk.take("west").output and gateway.new_receipts() == []


@either_fleet
def test_a_folder_of_0_9_0_gives_no_receipts_until_it_takes_over(desk, gateway):
    desk.take(desk.listing("crew.csv", some(0, 1)))
    about, codes = json.loads((path := desk.root / "office" / "run.json").read_text()), []
    path.write_text(json.dumps({key: about[key] for key in ("version", "scenario", "digest", "engine", "is_real")}))
    for minute in range(0, 120, 10):
        codes += arrive(gateway, minute, 9000.0 + 60 * minute)
        assert "may be a trial" in desk.take("west").output and gateway.new_receipts() == []
    assert desk.take("west", more=["--take-over"]).exit_code == 0 and gateway.new_receipts() == codes


@pytest.mark.parametrize("source", ["west", "crew.csv"])
def test_a_moved_office_takes_over_though_no_parcel_is_new(desk, gateway, source):
    codes = arrive(gateway, 0)
    assert desk.take("west", more=["--take-over"]).exit_code == 0 and gateway.new_receipts() == codes
    (desk.root / "office").rename(desk.root / "moved")
    desk.listing("crew.csv", some(0, 1))
    assert desk.take(source, out="moved", more=["--take-over"]).exit_code == 0
    codes = arrive(gateway, 1)
    assert desk.take("west", out="moved").exit_code == 0 and gateway.new_receipts() == codes
