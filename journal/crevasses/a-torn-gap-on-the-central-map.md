# A gap that tears its links, on the central map

Entry: X4

The stakes' `cut` alarms decide how soon such a gap is barred. Two faults were the map's own.

- **A wipe took the alarms away**, and the links were not overdue for hours. An alarm that went with a disk [now still counts](close-on-evidence.md#what-bars).
- **The far bank kept its old place, which lay in the gap.** In 1 of 8 runs, 46 m of four lines along a 64 m gap were still clear after 30 rounds, though all four of that bank's receivers had a `gps` alarm.
  A piece of clear ground beside a tear is now closed if half of its receivers have one. A remnant with no receiver goes by the nearest; without that, the 46 m stayed.

Simulated gaps of 62 to 120 m among 70 stakes, with every disk wiped an hour later. Runs in which any of the gap was clear:

| runs | after 25 rounds | after 30 | after 45, and after the wipe |
| --- | --- | --- | --- |
| 40, with receivers on both banks | 5 | 0 | 0 |
| 8, with none on the far bank | 0 | 0 | 0 |
| 8 partitions, whose banks both keep their places | 0 | 0 | 0 |

A storm's rim is not barred. Its far ends are silent, and barring it would cut every route into a district whose regions are still usable. Routes state how long those stakes have been unheard.

## Between two readings nothing can show

A field log has no alarms, and a gap that tears no link raises none before the next range. Until then the record of a gap is that of calm ice, row for row:
`test_a_gap_between_two_rows_of_a_log_looks_like_calm_ice_until_the_next_rows_bar_it` builds both. A map that closed one would close the other, and so all ground between any two readings.
So each route states the age of its readings: the median over the links round a point, where that is greatest.

A gap whose far bank falls silent at that moment stays open by choice: its record is a storm's, and barring the rim of every storm would be safe, but was not done. An independent tester (a model) simulated a gap of 80 m among 48 stakes:
it stayed clear through three hours of silence, and was barred within the hour after. With the far bank dead instead, it was barred after 36 rounds, the first time that was looked at.
