# A test judged a handheld while its hosts stopped

Entry: new

CI failed once in `test_a_scenarios_handheld_is_recorded_and_judged_on_several_hosts`: the handheld's last row had no clear ground, though a visitor had just saved a full map.

My first guess was that frames from a lagging host were dropped as stale. Three runs at once on three cores never went blank, so load alone does not do it. Two triggers do:

| trigger | the handheld |
| --- | --- |
| the other host stops first | is blank from the second round after, which is one second |
| either host is frozen for 2 s | is blank for 27 rounds |
| either host is frozen for 0.8 s | keeps its map |

Both blanks are right, since half its stakes fell silent. So the test was wrong: it read the row that is written while the two hosts stop, each in its own time.

It now judges the newest row while both run, at the same 130 rounds and with the same limits. A map that falls short fails the test, unless a host has skipped rounds, dropped late frames or fallen a whole round behind since 40 rounds before. It then looks again.
At first any late round counted. An independent reader (a model) pointed out that this takes only 62 ms, so a busy machine would excuse every bad map.

## The same mistake elsewhere

All 627 tests of the engines ran with six workers on three cores. One failed: `records_again_what_its_disks_hold` took twelve rounds of the clock for proof that a stake had measured something, though a busy host skips rounds. It now also waits for that reading.
