# One move restarts a logged survey

Entry: new

An independent tester (a model) replanted one of 42 stakes in a replayed log. Some 30 rounds later, 31 to 36 stakes began again, and were unusable for 15 to 18 rounds. No promise broke through that.

It came with [the fix for moved groups](groups-that-are-moved-outwards.md). The likely cause is that a log's links cannot be checked on demand, so the moved stake takes itself for a rim, and one warning now restarts a stake.
The fix stays, because before it this move went unnoticed and broke `honest`. Nothing has been tried yet. `tests/stake/test_known_misses.py` shows it.
