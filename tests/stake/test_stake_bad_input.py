"""Live stakes that are fed damaged frames, junk behind a valid checksum, and impossible ranges and fixes.

The bench asserts in every wake that the estimate is finite and well formed.
"""

import math
import random

import pytest

from icestake.errors import UserError
from icestake.stake.flood import relay
from icestake.stake.hazard_map.frames import is_of_the_map
from icestake.stake.ports import Fix, Frame, address
from icestake.stake.radio import wire
from icestake.stake.uplink import cargo, words
from tests.stake.net import ROUND_S, SEED, Net, grid, opened, reach_m, rewritten, sealed

KINDS = {
    "ledger": wire.LEDGER,
    "ranges": wire.RANGES,
    "patch": wire.PATCH,
    "beacons": wire.BEACONS,
    "baselines": wire.BASELINES,
    "tie_point": wire.TIE_POINT,
    "belief": wire.BELIEF,
}
VICTIM = "1,1"


def damaged(payload: bytes, rng: random.Random) -> bytes:
    at = rng.randrange(len(payload))
    flipped = payload[:at] + bytes([payload[at] ^ 1 << rng.randrange(8)]) + payload[at + 1 :]
    return rng.choice([flipped, payload[:at], payload[at + 1 :], payload + rng.randbytes(3), rng.randbytes(at)])


def mutated(body: bytes, rng: random.Random) -> bytes:
    """Mostly small changes, which get past the length checks and keep the tags that name stakes."""
    data, at = bytearray(body), rng.randrange(len(body) + 1)
    match rng.randrange(8):
        case 0:
            return body[:at]
        case 1:
            return body[:at] + rng.randbytes(rng.randrange(256 - at))
        case 2:
            return body[:at] + rng.choice([b"\x00", b"\xff", b"\x80"]) * (len(body) - at)
        case 3:
            return (body * 9)[:255]
    for _ in range(rng.randint(1, 4) if data else 0):
        data[rng.randrange(len(data))] = rng.choice([0, 255, rng.randrange(256)])
    return bytes(data)


def test_damaged_and_foreign_frames_are_counted_and_change_nothing():
    rng, net, bad, sent = random.Random(1), Net(grid()), [], set()

    def tamper(name, frames):
        if name != VICTIM:
            return frames
        other_survey = wire.Framer(address("stranger"), 0, 0, SEED + 1, 255, 0)
        extra = [Frame(frame.t_s, damaged(frame.payload, rng)) for frame in frames]
        extra += [Frame(each.t_s, other_survey.frames(each.body)[0]) for each in opened(frames)]
        extra = [each for each in extra if each.payload not in sent and not sent.add(each.payload)]  # no duplicates
        others = (each for each in extra if each.payload[:1] not in (cargo.MARK, words.MARK, relay.MARK))
        bad.extend(each for each in others if not is_of_the_map(each.payload))  # those drop their own without a count
        return sorted(frames + extra, key=lambda frame: frame.t_s)

    net.tamper = tamper
    net.run(30)
    clean = Net(grid()).run(30)
    assert net.stakes[VICTIM].life.deframer.dropped == len(bad) > 300
    for name, outputs in net.outputs.items():
        assert [each[:3] for each in outputs] == [each[:3] for each in clean.outputs[name]]
    notes = [note for output in net.outputs[VICTIM] for note in output.notes]
    assert 0 < len(notes) < 15 and all("dropped" in note for note in notes)


def fuzz(kinds: list[int], seed: int, calm_rounds: int) -> Net:
    rng = random.Random(seed)
    net, share = Net(grid(), m_per_day=1 + 1j, seed=seed).run(calm_rounds), rng.choice([0.1, 0.5])

    def change(kind, body):
        return mutated(body, rng) if kind in kinds and rng.random() < share else body

    net.tamper = lambda name, frames: rewritten(frames, change)
    return net.run(30)


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", [*KINDS, "all"])
def test_mutated_sections_never_crash_a_stake_or_spread_a_nan(kind, seed):
    net = fuzz([KINDS[kind]] if kind in KINDS else list(KINDS.values()), seed, calm_rounds=6 * seed)
    assert not any(stake.life.deframer.dropped for stake in net.stakes.values())


@pytest.mark.parametrize("seed", range(3))
def test_junk_from_peers_and_strangers_never_crashes_a_stake(seed):
    rng, net = random.Random(seed), Net(grid()).run(8 * seed)

    def junk() -> bytes:
        parts = [wire.section(rng.randrange(9), rng.randbytes(rng.randrange(120))) for _ in range(rng.randrange(4))]
        return b"".join(parts) + rng.randbytes(rng.randrange(4))

    def tamper(name, frames):
        forged = [each._replace(sender=rng.choice([each.sender, rng.getrandbits(48)])) for each in opened(frames)]
        return frames + [sealed(each, junk()) for each in forged]

    net.tamper = tamper
    net.run(25)
    assert not any(stake.life.deframer.dropped for stake in net.stakes.values())


def test_an_unknown_section_is_skipped():
    net = Net(grid())
    net.tamper = lambda name, frames: [sealed(each, each.body + wire.section(99, b"new")) for each in opened(frames)]
    net.run(30)
    assert all(map(net.is_open, net.places))


def with_a_stuck_radio(range_m: float) -> Net:
    net = Net(grid())
    speak = net.stakes[VICTIM].speak
    net.stakes[VICTIM].speak = lambda ranges_m: speak([range_m] * len(ranges_m))
    return net.run(40)


NONSENSE = [0.0, math.nan, math.inf, -math.inf, -40.0, 700.0, 1e300]


@pytest.mark.parametrize("range_m", [*NONSENSE, 0.01])
def test_one_radio_that_only_reads_nonsense_misleads_nobody(range_m):
    net = with_a_stuck_radio(range_m)
    assert all(map(net.covered, net.places.keys() - {VICTIM}))
    assert net.covered(VICTIM) or reach_m(net.estimate(VICTIM)) > 5.0


@pytest.mark.parametrize("range_m", NONSENSE)
def test_such_a_stake_stays_covered_and_its_neighbours_usable(range_m):
    net = with_a_stuck_radio(range_m)
    assert all(map(net.covered, net.places))
    assert sum(map(net.is_open, net.places)) >= len(net.places) - 1


@pytest.mark.parametrize("range_m", [-5.0, 1e300])
def test_an_impossible_submitted_range_is_refused(range_m):
    with pytest.raises(UserError, match="possible range"):
        Net(grid()).stakes[VICTIM].submit(0.0, "tape", address("1,2"), range_m)


@pytest.mark.parametrize("range_m", [-0.5, 0.0, 200.0, 900.0])
def test_a_wild_submitted_reading_is_kept_and_misleads_nobody(range_m):
    net = Net(grid()).run(30)
    for _ in range(12):
        done = net.stakes[VICTIM].submit(net.rounds * ROUND_S, "tape", address("1,2"), range_m)
        net.run(1)
        assert all(map(net.is_open, net.places))
    assert done and net.disks["1,2"].find("tape").range_m == range_m


@pytest.mark.parametrize("first", [True, False])
@pytest.mark.parametrize("x", [math.nan, math.inf])
def test_a_fix_that_is_not_a_number_is_ignored(x, first):
    net = Net(grid()).run(0 if first else 20)
    listen = net.stakes["0,0"].listen
    net.stakes["0,0"].listen = lambda now_s, frames, fixes: listen(now_s, frames, [Fix(now_s - 1, x, 0.0), *fixes])
    net.run(30)
    assert all(map(net.is_open, net.places))
