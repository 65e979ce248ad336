# A table of cases, and rates for the tests that luck decides

## The problem

Two attempts to win back open ground failed in the same way. Every change to a stake's traffic draws the lost frames and the noise of each seeded run again,
some tests then flipped by luck, and each flip was answered with one more guard. A reader (a model) made each stake range the same neighbours in the opposite order.
Of 137 sampled cases, five failed, which suggested about 35 in all.

The same change was then run on release 0.10.0 over 3,203 of its tests, with 1,570 of the stake's 2,191, until the machine was needed for other work. Seven failed:

| test | how |
| --- | --- |
| `a_small_shared_offset_is_seen_before_the_first_map_opens`, `heavy_loss_does_not_pass` | an expected failure passed |
| `turns_get_more_of_a_cold_starts_frames_through` | 8.737, against a limit of 8.745 |
| `a_survey_with_a_tight_net_maps_and_comes_back` | it was not open by its round |
| `nor_do_links_that_get_no_readings_since_an_end_is_full` | a promise failed; which one was not looked up |
| `a_six_hour_storm_is_weathered_only_by_widening`, twice | a criterion of the benchmark was missed |

So the rate is nearer 1 in 300 of the stake's tests than the sample's 1 in 27 seeded cases, though the part that was not run has many seeded ones.

## Options for the flips

| option | result |
| --- | --- |
| common random numbers: key each draw by link and attempt | The reordering then changed no figure. But one more byte in each frame moved the median error as much as before: a deviation of 0.032 m against 0.036 m over 11 seeds. Real changes are of that second kind. |
| fresh seeds for each test | Not built. A seed also draws the layout's blocked paths and biases, and many tests were written for just one such layout. On other seeds they would pass without their fix. |
| *draws* of one seed (kept) | A draw salts only what a change of traffic would draw again: losses, delays, the time of a wake, and each range's noise. The trigger stays. |

`tests/rates.py` runs a listed test on each of its draws, with new fixtures, and stops as soon as the outcome is certain. The limit in the test stays as it is, draw 0 is
the old run, and the count of misses may not pass that of 0.10.0. A miss in which any checked run broke `honest`, `budget`, `durable` or `widening` fails at once.

**A ceiling at the old release's own count is still a matter of luck.** Take a test that misses one draw in ten, before and after a change, and that came to notice because draw 0 now misses.
By the binomial, the new tree then has no more misses than the old in only about 3 of 10 such cases at eight draws. A bound with a margin, such as six misses in 40 for a true rate of 2%,
would have one false alarm in 7,000, but takes five times the runs and allows more misses than the old release has. It was not taken. A count above the old one is
therefore an expected failure with a ceiling of its own (`known_misses`), and some of those will be luck.

## The table

Tests that read a stake's private fields go when its parts are replaced, and take their faults with them. A case is a scenario and an `expect.toml`, judged from the record alone.
The file stands beside each scenario, and not in it, because a scenario with an unknown key is an error. It is not one file for all, since every change would then meet there.

The first 36 cases came from 25 tests. Each now has to keep all four strict promises, where most of those tests asserted only `honest`, or only one figure.
I guessed that all would pass that. Four did not: they move over a tenth of their stakes, and coverage counts a moved stake from the moment of its move, so no design could keep `honest` there.
They say so (`moves_over_a_tenth`), and keep their old limits.

Not done: the tests on the `Net` bench, and those that build their scenario in Python, are not in the table. Nor are cases that compare two runs.
