import numpy as np
import pytest

from icestake.stake.bp.mode import ADRIFT_M, MOMENTUM, NOW, SHIFT, STEP, TOLD, Mode, adopt, advance, coast
from icestake.stake.bp.momentum import LONG_SPAN, momentum_of
from icestake.stake.bp.product import IN_TOUCH, keep_momentum, read_flags, relax
from icestake.stake.core.particles import OWN, draws, new_clouds
from icestake.stake.radio.neighbours import (
    COLUMNS,
    CORE,
    FLAGS,
    MAX_MODES,
    MAX_PEERS,
    MISSED,
    MODES,
    MUTUAL,
    NLOS,
    RANGE,
    TIER,
    VARIANCE,
)

PEERS = 50 * np.exp(2j * np.pi * np.arange(8) / 8)
SPEED = 0.02 + 0.01j  # a round


def ring():
    table, clouds = np.zeros((MAX_PEERS, COLUMNS)), new_clouds(MAX_PEERS, MAX_MODES)
    table[:8, [RANGE, VARIANCE, MODES]] = 50.0, 0.2, 1
    clouds[:8, 0, 0] = PEERS
    return table, clouds


def follow(heard, rounds=30):
    """A stake amid peers that move steadily, already at their momentum. Returns how far it falls behind them."""
    (table, clouds), mode, zero = ring(), Mode(new_clouds()), new_clouds()
    rows, links = mode.rows, (table, clouds, new_clouds(MAX_PEERS), zero, 0.05, 3.0)
    rows[MOMENTUM][0] = SPEED
    for number in range(rounds):
        fresh = list(range(8) if number == 0 else heard)
        clouds[fresh, 0, 0], table[fresh, MISSED] = PEERS[fresh] + (number + 0.5) * SPEED, 0
        relax(rows[TOLD], 0.5, False, False, rows[TOLD][0], *links, rows[MOMENTUM], rows[STEP])
        advance(mode.clouds, *momentum_of(8, 1, LONG_SPAN, False, False)[:3], zero, zero, 0.0, -1.0, 1.2, False)
        adopt(mode.clouds, rows[NOW])
        keep_momentum(table, clouds, rows[MOMENTUM], 1.0, True)
    return abs(rows[TOLD][0] - rounds * SPEED)


def test_links_in_an_outage_do_not_hold_a_moving_mesh_back():
    assert follow(heard=range(8)) < 0.01
    assert follow(heard=range(2, 8)) < 0.01


def test_a_stake_that_hears_nobody_comes_to_rest():
    assert follow(heard=[], rounds=200) > abs(SPEED) * (200 - 2 * IN_TOUCH)


@pytest.mark.parametrize(
    ("crowded", "settled", "position_goes_on", "particles_go_on"),
    [(False, False, True, True), (False, True, True, False), (True, False, True, True), (True, True, False, False)],
)
def test_without_a_step_only_what_the_ice_may_be_moving_coasts(crowded, settled, position_goes_on, particles_go_on):
    mode, momentum = Mode(new_clouds()), momentum_of(8, 1, LONG_SPAN, crowded, settled)
    mode.rows[MOMENTUM][:] = SPEED
    for _ in range(10):
        coast(mode.clouds, 1.0, momentum.drag, momentum.particle_drag)
    for travelled, goes_on in zip(abs(mode.rows[TOLD][:2] / SPEED), (position_goes_on, particles_go_on), strict=True):
        assert travelled > 8 if goes_on else travelled < 3


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the drag that keeps a young mesh from ringing also slows a stake that coasts",
)
def test_a_young_stake_short_of_bytes_keeps_nine_tenths_of_its_pace():
    mode, momentum = Mode(new_clouds()), momentum_of(8, 1, LONG_SPAN, False, False)
    mode.rows[MOMENTUM][0] = SPEED
    for _ in range(10):
        coast(mode.clouds, 1.0, momentum.drag, momentum.particle_drag)
    assert abs(mode.rows[TOLD][0] / SPEED) > 9


def after_steps(particle_m, shifted):
    """Where a mode's position and first particle end up with nothing but the tether to move them."""
    mode, zero = Mode(new_clouds() + particle_m), new_clouds()
    for _ in range(10_000):
        mode.rows[SHIFT][:] = -mode.rows[TOLD] * shifted
        advance(mode.clouds, 0.0, 0.0, 0.0, zero, zero, 0.0, -1.0, 1.2, False)
        adopt(mode.clouds, mode.rows[NOW])
    return mode.rows[TOLD][:2].real.tolist()


def test_a_world_that_has_floated_off_is_drawn_back_but_a_wide_belief_and_the_position_are_not():
    position_m, particle_m = after_steps(40.0, shifted=True)
    assert position_m == 40.0
    assert ADRIFT_M < particle_m < ADRIFT_M + 2.0
    assert after_steps(40.0, shifted=False) == [40.0, 40.0]


def test_one_peer_that_is_far_from_where_its_range_allows_does_not_pull():
    """Its particles are out of step with the mesh's, which alone would excuse the miss."""
    (table, clouds), own, step, zero = ring(), 2.0 * draws(OWN, 1), new_clouds(), new_clouds()
    clouds[1:8, 0, 1:] = own[1:]
    clouds[0, 0, 0] += 15.0
    relax(own, 2.0, False, False, 0j, table, clouds, new_clouds(MAX_PEERS), zero, 0.05, 3.0, zero, step)
    assert abs(step[0]) < 0.01


@pytest.mark.parametrize(("extra_m", "pulls"), [(1.5, False), (-1.5, True)])
def test_a_link_that_a_patch_has_blamed_pulls_again_if_it_is_too_short_for_a_blocked_path(extra_m, pulls):
    (table, clouds), step, zero = ring(), new_clouds(), new_clouds()
    table[0, [RANGE, NLOS]] = 50.0 + extra_m, 1
    relax(zero, 0.5, False, False, 0j, table, clouds, new_clouds(MAX_PEERS), zero, 0.05, 3.0, zero, step)
    assert step[0].real > 0.25 if pulls else abs(step[0]) < 0.01


@pytest.mark.parametrize(
    ("tiers", "mutual", "own_tier", "links"),
    [
        ([3, 3, 3, 3, 3, 3, 3, 3], 8, 3, 8),
        ([3, 3, 3, 3, 3, 3, 3, 3], 5, 3, 5),
        ([3, 3, 3, 3, 3, 3, 3, 3], 4, 0, 8),
        ([3, 3, 3, 3, 2, 1, 1, 0], 8, 3, 4),
        ([3, 3, 3, 2, 1, 1, 0, 0], 8, 3, 4),
        ([3, 3, 3, 1, 1, 0, 0, 0], 8, 2, 5),
        ([3, 3, 3, 0, 0, 0, 0, 0], 8, 1, 8),
    ],
)
def test_a_stake_leans_on_the_deepest_peers_that_can_hold_it_and_says_so(tiers, mutual, own_tier, links):
    (table, clouds), zero = ring(), new_clouds()
    table[:8, FLAGS], table[:mutual, MUTUAL] = TIER * np.array(tiers), 1
    flags = read_flags(table, 0.05, 3.0, 0)
    assert read_flags(table, 0.05, 3.0, np.count_nonzero(tiers[:mutual]) + 1) & CORE == 0
    assert flags & CORE == TIER * own_tier
    peers = table, clouds, new_clouds(MAX_PEERS), zero, 0.05, 3.0
    assert relax(zero, 0.5, own_tier > 0, False, 0j, *peers, zero, new_clouds())[0] == links
