# The inventory depended on what else was asked

Entry: W45, W32, W25

**Found by** an independent tester (a model), in Chromium. In a season with a storm and a replanting, 14 of the page's 60 times differed from `crevasses --at`, and the page gave a route from ground that `route` refused.

**Causes.** Three, all of one kind: an answer used more than the record up to its own time.

1. A stake with no place at an earlier search took one from whichever later time was asked first.
2. The eves of a replanting were sought once, from the last frame.
3. Wild readings and steps were judged on the whole record. That made no difference between commands, but it changed the past as readings came.

**Fix.** The inventory is a fold. A `Stock` holds the searches so far and their entries, and the next follows from it and the record up to the next fixed time. The time asked is one more step, which is thrown away. A cache beside the record need only keep the newest stock.

The first cause had a purpose: a replaced machine's readings come back without its estimates.

| option | why not |
| --- | --- |
| fill all earlier searches from every fixed one, and begin again | one late stake would redo the season, and numbers could change |
| search the old readings at today's places | after a replanting or a winter they lie elsewhere |
| **when a stake gets a place, repeat the searches that it missed round it alone, and carry what they add up to now** | |

At first every repeated line was added. After a winter with no stake to fill places from, the lines lay 60 m off and doubled a bar. Now only stakes with new readings at that search count, and a line must run between other stakes than the known ones do.

**Left.** A reading counts as known from when it or a later one of its link was acknowledged, so one that comes days late changes the past by that one reading. Rows imported late do too. A cache must be keyed by the rows that it saw.

## Ids

Whether a line that only the time asked shows will last to the next fixed search cannot be known, so it can have no number. [The options before](ids-of-crevasses.md) all tried to make that name stable. It need only be unique: the day of the search before, and two stakes that it runs between.
The page follows a crevasse back through such names by the links that they share.

## The first hours

No search comes before the sixth hour, so a replanting before it had no earlier places to be compared with. Those at a quarter, a half, one, two and four hours now serve, and only an eve that they show is searched. A fixed search at 45 minutes had broken five other tests.

**Tests.** The last three of `tests/field/crevasses/test_inventory.py`; the last of `test_map.py`, in a browser; and `test_a_crevasse_stays_in_the_ice_when_the_stakes_are_replanted_in_the_first_hours`.
