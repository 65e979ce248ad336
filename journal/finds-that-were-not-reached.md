# Finds that were not reached

Entry: new

**Found by** independent testers (models), on real processes at 85e7417, each with a passing control. No fix was tried, and none has a test yet. The README lists them.

| how it showed | cause, from the code |
|---|---|
| After a restart, receivers that were named as frozen are believed: coverage 0% with all six, 63% with three | the new life's first fix founds a track that `Screen.take` never withdraws |
| A convicted receiver that restarts and hears no other claims 2.35 m while 27 m off | the alarm is on disk, but the verdict is not |
| After a `range_error` of 1 m on all stakes ends, only GPS stakes are usable for a day | `Footing` records the fault's end as the radio's jump |
| A restart while the GPS stakes' radios read 8 m short: coverage 60% for 2 to 6 rounds | not traced |
| An RTK receiver at five decimals has a false `gps` alarm in 10 to 27% of rounds | one chance repeat counts as frozen |
