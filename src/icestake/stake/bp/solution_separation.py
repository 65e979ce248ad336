"""How far a stake may be from its place if its links are not what they seem.

This is solution separation, as in aviation's receiver monitoring. Each account of the ranges (which links are NLOS or
wild, and whether the stake's own radio adds to all of them) gives a place and a posterior probability.
"""

import math

import numpy as np

from icestake.stake.bp.product import nearest_mode
from icestake.stake.core.arrays import Floats, Points
from icestake.stake.core.gaussian import dot, length, mahalanobis2, norm2, solve, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.particles import Cloud
from icestake.stake.core.range_model import RADIO_LOG, RADIO_M, excess_m, fault_log_odds
from icestake.stake.radio.neighbours import FLAGS, LINKS, MODES, NLOS, RANGE, SHAKE, VARIANCE, WIDTH

RISK_LOG = math.log(1e-4)  # an account less probable than this is ignored
YIELD = 1.5  # of a link's variance: the peers bend towards a fault, and hide a part of it
BLAMED = 0.25  # the prior probability of NLOS on a link that a patch has rejected
SUSPECT_CHI2 = 6.0
ENOUGH_LINKS = 4  # three peers near a line agree with the mirror image too
FOLLOWS = 2  # a peer on so few links goes wherever this stake does, and is no witness of its place
MOST_ACCOUNTS, FEW_OTHERS = 96, 5
RIVAL_DEVIATIONS = 3.0  # at which the region reaches a credible rival
STRAY_M = 15.0  # the prior on the place, which holds it in a direction that no link measures
GROSS_RADIO_M = 40.0  # a radio's error has a heavy tail: where links miss, it is as likely to be of this size
NO_FIT = 1e9  # the cost of links on which the least squares do not settle
SOUND = 1e12  # the precision of a sound radio's error

RANGE_M, VARIANCE_M2, SHARE = range(3)  # columns of the links; SHARE is the prior probability of NLOS
# Columns of the accounts: the move to its place and its log-probability. If one more link is faulty, the place's shift
# for each metre of its excess, and its miss against the other links with that miss's variance, as one complex number.
MOVE, LOG, GAIN, MISS = range(4)


@inner
def _fit(arms: Points, links: Floats, faulty: int, precision: float) -> tuple[complex, float, float, complex, float]:
    """Least squares without the links in the bit set `faulty`, and with one excess on all, of this prior precision.

    Returns the move, the excess, the move's precision, and the negative log-likelihood of the links that were used.
    """
    move, excess, v, b, cost = 0.0j, 0.0, 0.0, 0.0j, 0.0
    for _ in range(6):
        v, b, pull, total, lean, surplus = STRAY_M**-2, 0.0j, -move * STRAY_M**-2, precision, 0.0j, 0.0
        cost = norm2(move) * STRAY_M**-2
        for i in range(len(arms)):
            if not faulty >> i & 1:
                u, weight = unit(move - arms[i]), 1.0 / links[i, VARIANCE_M2]
                miss_m = links[i, RANGE_M] - length(move - arms[i])
                v, b, pull = v + 0.5 * weight, b + 0.5 * weight * u * u, pull + weight * miss_m * u
                total, lean, surplus = total + weight, lean + weight * u, surplus + weight * miss_m
                cost += weight * miss_m * miss_m
        v, b, pull = v - 0.5 * norm2(lean) / total, b - 0.5 * lean * lean / total, pull - lean * (surplus / total)
        step = solve(v, b, pull)
        move, excess = move + step, (surplus - dot(lean, step)) / total
        cost += math.log((v * v - norm2(b)) * total / precision) - dot(step, pull) - surplus * surplus / total
        if norm2(step) < 1.0:
            return move, excess, v, b, 0.5 * cost
    return move, excess, v, b, NO_FIT


@inner
def _account(
    arms: Points, links: Floats, faulty: int, precision: float, mean_m: float
) -> tuple[complex, float, float, complex, float]:
    """As `_fit`, but the last is the log-probability of all the ranges, up to a constant."""
    move, excess, v, b, cost = _fit(arms, links, faulty, precision)
    for i in range(len(arms)):
        if faulty >> i & 1:
            miss_m = links[i, RANGE_M] - length(move - arms[i]) - excess
            variance = links[i, VARIANCE_M2] + mahalanobis2(v, b, unit(move - arms[i]))
            cost += 0.5 * (miss_m * miss_m / variance + math.log(variance / links[i, VARIANCE_M2]))
            cost -= fault_log_odds(miss_m, variance, links[i, SHARE], mean_m)
    return move, excess, v, b, -cost


@inner
def _worst(arms: Points, links: Floats, faulty: int, move: complex, excess: float) -> int:
    """The bit of the link that fits worst of those still in use, or 0 if they all fit."""
    worst, most = 0, SUSPECT_CHI2
    for i in range(len(arms)):
        square = (links[i, RANGE_M] - length(move - arms[i]) - excess) ** 2 / links[i, VARIANCE_M2]
        if square > most and not faulty >> i & 1:
            worst, most = 1 << i, square
    return worst


@inner
def _add_accounts(arms: Points, links: Floats, faulty: int, more: int, mean_m: float, out: Points, used: int) -> int:
    """Adds to `out` each account with the `faulty` links and one of `more`, whose top bit is none."""
    move, _, v, b, log = _account(arms, links, faulty, SOUND, mean_m)
    chi2 = 1e-9 + norm2(move) * STRAY_M**-2
    for i in range(len(arms)):
        chi2 += (not faulty >> i & 1) * (links[i, RANGE_M] - length(move - arms[i])) ** 2 / links[i, VARIANCE_M2]
    for i in range(len(arms) + 1):
        if more >> i & 1 and used < len(out):
            out[used, MOVE], out[used, LOG], out[used, GAIN], out[used, MISS] = move, log, 0.0, 0.0
            if i < len(arms):
                u, miss_m = unit(move - arms[i]), links[i, RANGE_M] - length(move - arms[i])
                out[used, GAIN] = solve(v, b, u) * (1.0 / links[i, VARIANCE_M2])
                least = miss_m * miss_m / links[i, VARIANCE_M2] / chi2  # or it would explain more misfit than there is
                redundancy = max(1.0 - dot(out[used, GAIN], u), least, 1e-3)
                miss_m, variance = miss_m / redundancy, links[i, VARIANCE_M2] / redundancy
                out[used, MISS] = complex(miss_m, variance)
                out[used, LOG] += fault_log_odds(miss_m, variance, links[i, SHARE], mean_m)
            used += 1
    return used


@inner
def _link_accounts(arms: Points, links: Floats, suspects: int, mean_m: float) -> tuple[Points, int]:
    """The accounts that blame the `suspects` and one more link at most, and how many those are. Then the rivals, which
    clear a suspect and blame up to one other link in its place. If the others are few, rivals may blame two of them,
    and clear all the suspects."""
    n, accounts = len(arms), np.empty((MOST_ACCOUNTS, 4), np.complex128)
    others, count = ~suspects & (1 << n) - 1, 0
    for i in range(n):
        count += others >> i & 1
    used = held = _add_accounts(arms, links, suspects, others | 1 << n, mean_m, accounts, 0)
    for cleared in range(n + 1):
        rest = suspects ^ 1 << cleared if cleared < n else 0
        if suspects >> cleared & 1 or (cleared == n and suspects & suspects - 1 and count <= FEW_OTHERS):
            used = _add_accounts(arms, links, rest, others | 1 << n, mean_m, accounts, used)
            for i in range(n if count <= FEW_OTHERS else 0):
                if others >> i & 1 and others >> i + 1:
                    used = _add_accounts(arms, links, rest | 1 << i, others >> i + 1 << i + 1, mean_m, accounts, used)
    return accounts[:used], held


@inner
def _radio_account(arms: Points, links: Floats, suspects: int, mean_m: float) -> tuple[float, float, float]:
    """The likeliest account with a faulty radio: its log-probability, its distance, and its place's variance.

    Up to half the links may be out of it: when a radio fails, its links are read again one by one.
    """
    best, away_m, variance = -math.inf, 0.0, 0.0
    for tail in range(2 if suspects else 1):
        faulty, precision = 0, (GROSS_RADIO_M if tail else RADIO_M) ** -2
        for _ in range(max(len(arms) // 2, 3)):
            move, excess, v, b, log = _account(arms, links, faulty, precision, mean_m)
            if log > best:
                best, away_m, variance = log, length(move), 1.0 / (v - length(b))
            worst = _worst(arms, links, faulty, move, excess)
            if not worst:
                break
            faulty |= worst
    return best + RADIO_LOG, away_m, variance


@inner
def _separate(arms: Points, links: Floats, suspects: int, mean_m: float) -> tuple[float, float, float]:
    """`arms` lead from the stake to its peers. A miss that the other links cannot outvote widens the region over it."""
    accounts, held = _link_accounts(arms, links, suspects, mean_m)
    radio_log, away_m, variance = _radio_account(arms, links, suspects, mean_m)
    best, total = radio_log, 0.0
    for row in accounts:
        best = max(best, row[LOG].real)
    for row in accounts:
        total += math.exp(row[LOG].real - best)
    best += math.log(total + math.exp(radio_log - best))
    radio, margin = math.exp(radio_log - best), radio_log - best - RISK_LOG
    square, rival_m2 = radio * (away_m**2 + variance), 0.0
    bound_m = away_m + math.sqrt(2.0 * variance * margin) if margin > 0 else 0.0
    for k in range(len(accounts)):
        log, move, gain, miss = accounts[k, LOG].real - best, accounts[k, MOVE], accounts[k, GAIN], accounts[k, MISS]
        if log > RISK_LOG:
            apart_m2 = norm2(move - gain * excess_m(miss.real, miss.imag, mean_m, 1.0))
            square, rival_m2 = square + math.exp(log) * apart_m2, max(rival_m2, apart_m2 * (k >= held))
            bound_m = max(bound_m, length(move - gain * excess_m(miss.real, miss.imag, mean_m, log - RISK_LOG)))
    return max(0.5 * square, rival_m2 / RIVAL_DEVIATIONS**2), bound_m, radio


@kernel
def link_faults(
    place: complex,
    width_m: float,
    many_modes: bool,
    misfit: float,
    peers: Floats,
    clouds: Cloud,
    share: float,
    mean_m: float,
) -> tuple[float, float, float, bool, float]:
    """Returns the variance between the accounts, the furthest that a credible one puts the stake, the probability that
    its radio is faulty, whether few links agree with its place while a ranged peer has yet to say, and the mean
    number of links that it and its peers have, or its own if that is less.

    Peers with several modes are heard only if `many_modes`.
    """
    arms, links = np.zeros(len(peers), np.complex128), np.zeros((len(peers), 3))
    n, ranged, suspects, agreeing, theirs, unplaced = 0, 0, 0, 0, 0.0, False
    for slot in range(len(peers)):
        row = peers[slot]
        ranged += row[RANGE] > 0
        unplaced |= row[RANGE] > 0 and row[MODES] != 1
        if row[RANGE] > 0 and (row[MODES] == 1 or (row[MODES] > 1 and many_modes)):
            arms[n] = clouds[slot, nearest_mode(place, clouds[slot], row), 0] - place
            vagueness = max(row[WIDTH] ** 2 - 4.0 * width_m**2, 0.0)
            vagueness += STRAY_M**2 * (0 < row[FLAGS] // LINKS <= FOLLOWS)
            variance = YIELD * max(misfit, 1.0) * row[VARIANCE] + row[SHAKE] + vagueness
            links[n, RANGE_M], links[n, VARIANCE_M2], links[n, SHARE] = (
                row[RANGE],
                variance,
                max(share, BLAMED * row[NLOS]),
            )
            if (row[RANGE] - length(arms[n])) ** 2 > SUSPECT_CHI2 * variance:
                suspects |= 1 << n
            else:
                agreeing += row[MODES] == 1
            n, theirs = n + 1, theirs + row[FLAGS] // LINKS
    variance, bound_m, radio = _separate(arms[:n], links[:n], suspects, mean_m) if n else (0.0, 0.0, 0.0)
    return variance, bound_m, radio, unplaced and agreeing < ENOUGH_LINKS, min((n + theirs) / (n + 1), ranged)
