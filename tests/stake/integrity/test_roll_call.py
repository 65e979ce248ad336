"""Whom a stake in a colliding crowd presumes to have restarted."""

from icestake.stake.ledger.senders import RollCall, Senders

ROUND_S = 60.0
CROWD = range(1, 41)


def presumed(heard_rounds, restart_rounds, news_round=30):
    """Nobody is heard after the news. `heard_rounds` says when each neighbour last was."""
    senders = Senders(ROUND_S)
    for peer in CROWD:
        senders.hear(peer, 0, b"", heard_rounds.get(peer, 0) * ROUND_S)
    call = RollCall(senders, ROUND_S, is_slow=False)
    for each in restart_rounds:
        call.count(CROWD, news_round * ROUND_S, None if each is None else each * ROUND_S)
    return set(call.close())


def test_late_news_of_a_wipe_casts_no_doubt_on_neighbours_that_were_heard_since():
    assert presumed({1: 20, 2: 9, 3: 11, 30: 20}, [10] * 8) == set(CROWD) - {1, 30}


def test_a_later_restart_or_one_of_unknown_time_casts_doubt_on_them_again():
    assert presumed({1: 20, 30: 20}, [10] * 4 + [25] + [10] * 4) == set(CROWD)
    assert presumed({1: 20, 30: 20}, [10] * 8 + [None]) == set(CROWD)
