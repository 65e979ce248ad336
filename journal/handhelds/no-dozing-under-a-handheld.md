# Stakes cannot doze under a standing handheld

## Problem

`season-small` has one handheld, which is on for 30 days. Its [lease](clear-ground-is-a-lease.md) keeps all 1,000 stakes awake in every round.
They then cost about 720 µs a stake-round, twice what sleeping ones do, and 44 mW on batteries. The wish was to let a district doze once its handheld has long stood still.

## Two histories

Let each stake speak once in P rounds. Just after a district has spoken:

1. Nothing happens, and it sleeps.
2. It is silenced, and its stakes restart. They are unusable from their next wake.

No radio outside the district can tell these apart for P rounds, so a handheld shows the same ground in both. In the second, `check` gives the news two rounds and one for every two hops, and the hops take all of theirs.
So either P is at most about two, or the handheld shows none of that ground in a calm run, or it is unsafe. Whether it has moved lately plays no part.

## Tried

The forced outage of `tests/stake/hazard_map/test_late_news.py`, with `PULSE_SHARE` lowered. One run each.

| a pulse every | 1 round | 2 | 5 | 10 |
| --- | --- | --- | --- | --- |
| unsafe stake-rounds | 0 | 0 | 11 | 67 |
| of those shown | 497 | 512 | 550 | 689 |

A period of two passes this case, whose restart comes two rounds into its outage. Harder ones in that file have nothing to spare at a period of one.

## Choice

Nothing was built. A season would pass `check` with dozing, because its limit is a share of a long run and none of its stakes restarts. That would hide the fault from the measure, and not from a team.
A team that is in camp should switch its handheld off: the pulses then end within 60 rounds.
