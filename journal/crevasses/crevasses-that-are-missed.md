# Crevasses that are missed

Entry: G13

**Found by** the project's own benchmarks, and by 60 seeded sudden gaps of 0.6 to 70 m that were staged to try the fixes for wide gaps.

**Fixed: steps of 2 to 5 m in a link's first readings.** One or two readings before such a step were dropped as wild. A gap of 3.9 m had 22% to 56% of
its length barred, and one of 4.6 m was listed as 0 to 0.6 m. Readings round a step are now kept if another link of the same stake stepped at the same time.

**Fixed: the wait after a step.** A change of pace needs three readings, so a step of 1.4 m on day 11 was unlisted four hours later. The change from
end to end of the newest two days is now searched at all times. That costs one more scan of each window. False crevasses on the Aletsch's flow did not change:
17 before and after, on 75 km² in 30 days (`python -m benchmarks.field glacier DATA --seed 31 --days 30`).

**A wrong guess.** A stake whose radio reads long was told from one on a bank by having no unchanged link. One link that was first read after the fault
defeated that, and nine faulty radios gave a crevasse of 9 m. Now a stake is also left out if it steps to all sides. Asking that of two steps
dropped real bank stakes, whose last links run nearly along the gap, and widened 48 m (35 to 57) to 61 m (32 to 80).

**Tests.** `test_the_few_readings_before_a_step_are_not_taken_for_wild_ones`, `test_a_step_late_in_a_season_is_listed_from_the_first_readings_after_it`
and `test_neighbouring_radios_that_begin_to_read_long_are_no_gap`.

Faulty radios side by side can still pass for a gap. Three in a row that began to read 3 m long were listed in 5 of 8 staged layouts, and a whole row at the edge in all 8.
`test_three_radios_in_a_row_that_begin_to_read_3_m_long_are_no_gap` is expected to fail.

**Open**, each with a test that is expected to fail:

- **Short and slow.** 2 cm a day over 150 m is within the noise after ten days. [Lower thresholds](shear-or-opening.md) gave 70 times the false lines.
- **A field of crevasses.** With one between every two stakes, the ranges are those of ice that stretches evenly, so no search in them can tell the two apart.
  Such ice is now uncertain ground, though nothing is listed (`tests/field/zones/test_stretched.py`). A first threshold, half as high and by each stake's own speed, also closed 14% of a valley that flows at 3 m a day.
  On the Aletsch's velocities, none of 45,000 staged stakes stands on such ground after 20 days.
- **Stakes dead from the start.** Nothing that is published says where they stand. [No statistic of gaps](../routes/uncertain-zones.md) finds them in an uneven layout.
  Move such a stake anywhere and the record is the same, so only a map with no clear ground could be sure to miss it.
