# Two surveys on one channel, and twins of 27 bits

Entry: W30, W41, W42

**Found by** an independent tester (a model). `plan` numbers every survey's stakes alike, and a frame's checksum covered only the box and the units.
Beside another survey in the same box, coverage fell to 27 to 37%, and stakes were up to 307 m off. Leftovers with a `start` a year earlier
gave new stakes their time, so 13 of 15 readings were dated a year late.

## Options

| option | bytes | |
| --- | --- | --- |
| Hash the survey into the stake's address | 0 | Readings, logs and file names are keyed by the address, so every disk would need migrating. Not built. |
| A survey field in each frame | 2 to 4 a frame | It tells no more than the checksum can. Not built. |
| **Seed the checksum, and mask the ranging address** | 0 | Chosen. Disks do not change. |

The *designation* is `survey`, `start` in UTC and the CRS as PROJ spells it. A CRC is linear, so a frame that was sealed under another seed always fails.
Two surveys have the same seed once in 2³². A stake's twin in another named survey has its ranging address once in 2⁴⁸, or once in 2³² on a radio with 32 address bits.

`tests/stake/surveys/test_two_surveys.py` plays every frame of one survey to every stake of another with the same ids. The estimates equal those of a survey that is alone,
bit for bit, whether the name, the start or the CRS differs.

**What is left.** I first masked the ranging addresses of every real stake. But radios on test benches derive the address from the id, as the wire format said they could.
So a survey without a name keeps its plain ranging addresses. Its frames are still kept apart by `start` and `crs`, but a twin within ranging distance of an asker may answer.
`plan` always draws a name. It comes from the system and not from the seed, since last season's plan has the same default seed.

A disk is marked with the name too. One from a survey without a name takes the first that it is given.

**A trap.** Twice the version 8, with the bits for GPS and a packed crowd, is `F0`: the first byte of the map's frames. The format byte now has the version modulo 8,
and the checksum's seed has all of it. A checkpoint of 0.8.0 is sealed with the old data sheet, so the first start after an upgrade finds its place from the mesh, as after a long stop.

## Always 35 bits

Lists had 27 bits of an address in boxes under 3 km, to save a byte a link, and one such survey in 2,500 folded. Now all have 35, and the second form of list is gone.
A survey of 20,000 has such twins once in 64,000, and one of 2,000 once in 640,000.

| ground, seeds 1 to 3 | open share, before | after | bytes an hour, before | after |
| --- | --- | --- | --- | --- |
| `demo` | 0.905 | 0.906 | 6,787 | 6,867 |
| `cliff` | 0.622 | 0.617 | 7,193 | 7,262 |
| `weak-joint` | 0.394 | 0.387 | 11,439 | 11,451 |
| `strong-surge` | 0.639 | 0.649 | 1,116 | 1,149 |

`demo` maps in 13 rounds, where it took 12.
