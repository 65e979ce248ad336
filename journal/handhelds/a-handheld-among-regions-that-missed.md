# An unsafe handheld stood among regions that missed

Entry: new

**Found by** the full run of the main job (seed 145730). One handheld of ten was unsafe, with 13 of its 1,830 stake-rounds outside their regions. None was unusable.

**Cause.** The handheld did nothing wrong. It showed three neighbours that vouched, 107 m from the rim of the storm, with 8 to 12 links each and no alarm. The team came to stand beside them.

| round | the worst one's error | its region's radius |
| --- | --- | --- |
| 76 | 0.7 m | 3.5 m |
| 96 | 2.0 m | 3.0 m |
| 147, in the storm | 2.3 m | 3.1 m |
| 197 to 289 | 3.2 to 3.5 m | 3.2 to 3.3 m |
| 386, after it | 1.1 m | 3.6 m |

The stake of the nearest receiver, 263 m off, was itself 1.8 m out, and the next two were in the storm. In round 204 the median error was 2.8 m within 100 m, and 1.4 m from 200 to 600 m. So it is a shared error that grew slowly while the regions did not.

Two smaller surveys on that radio each had such a handheld, with one or two stakes at 1.00 to 1.04 radii of 3.4 to 3.8 m.

**Why so few misses are enough.** Of all usable stake-rounds, 0.037% missed, which is under the handheld's limit of 0.1%. But a team is shown about 2,000 stake-rounds, so three misses pass that limit, and one stake that misses does so for tens of rounds.
No word could tell a handheld which stakes those are. Only wider regions help, and a tenth more would cost 3 to 7 points of the usable share.

**Left.** It is a known issue of the regions.
