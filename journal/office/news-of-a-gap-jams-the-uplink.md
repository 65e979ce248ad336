# News of a gap jams the way to the gateway

Entry: new

**Still open**, as part of K146.

**Found by** `test_no_map_of_real_stakes_shows_a_gap_as_clear`, which passed at 98d0b243. After a gap of 2.5 m among 48 stakes, the office had a fresh row from only 7 of them four hours later. Its map was blank, where the central one kept 51%. No gap was shown as clear.

**Cause.** In the hour after the gap, stakes make 16 kB of parcels, and 1.2 to 3.3 kB an hour arrive. Half is the gap's readings, at the renewals' own rank. After 150 rounds the news is repeated ahead of renewals.
At 98d0b243 too, the office had clear ground in only 12 of 24 such surveys. [Shipping readings every two hours](missing-news-left-ground-clear.md) may have made it worse.

| tried, once each | result |
| --- | --- |
| no early renewals | It still fails. |
| readings twice a day | It passes, but jams as badly, and undoes K112's fix. |

**Not tried:** renewals ahead of all that is not urgent, and a gap's other readings as bulk.

**What the two fixes cost on `catchment`**, seed 1. Over 4.5 hours, early renewals took the alarms that arrive within 60 rounds from 48% to 32%. The alarm or any later word of its stake rose from 48% to 70%.
Over 8 hours, the office's clear share fell from 0.49 to 0.41.

**Test.** It keeps its seed. It asserts that no map shows a gap as clear, and is then expected to fail on the office's having any ground.
