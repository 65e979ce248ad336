# An inspection lifted bars that were newer than the visit

Entry: routes-2, known-201

**Found by** independent testers (models), in two ways.

**A visit that was entered late.** Without `--at`, it was dated at its entry, and lifted without a word a gap that had opened since. `--at` is now required, and may be `now`. The command names each crevasse and vanished stake that it lifts.

**A stake that vanished later.** A bar was dated by its stake's last evidence. A stake that was silent at the visit, and was lost 40 minutes after, so counted as seen by the crew.
One that sleeps, or reports hourly to an office, would do the same. Now the map as it was at the visit must have had the stake as vanished, and one that has stopped must have written no row since.

**A stake whose estimates were lost with its machine** was dated at 0, which a later tester (a model) showed on three hosts. The same rule covers that, and its newest reading counts too, for a folder that was restored from a backup.

**Not chosen.** Dating the bar by the newest `lost` alarm. A neighbour that loses its disk can raise that again about a stake long dead, and a field log has no alarms.

**Cost.** Scripts need `--at`. A visit in the ten rounds between a death and its notice lifts nothing there.

**Tests.** `test_it_does_not_clear_a_stake_that_was_last_heard_before_it_and_vanished_after`, `test_it_names_the_crevasse_that_it_lifts_and_none_that_is_newer` and `test_what_is_not_an_inspection_is_refused`.
