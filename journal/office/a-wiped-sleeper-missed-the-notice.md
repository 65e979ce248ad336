# A wiped stake on a battery missed the notice

Entry: new

**Found by** an independent tester (a model). After the speed bound was raised, stakes that lost their disks in a storm had not been refilled 70 rounds after it. A second lost disk then took acknowledged readings.

**Cause.** Without the notice a stake cannot read its neighbours' frames, so it never learns when their radios are on. Its adverts had slowed to one an hour, and it slept through any answer.

**Fix.** Unreadable frames from a new sender make both sides advertise at once. A stake that boots without a notice listens throughout for a day, and so does one for an hour after it hears of a newer notice.

**Cost.** In a fleet that has had no notice, each boot takes 0.4% of a default battery.

**Test:** `test_a_stake_that_lost_its_notice_in_a_storm...` in `tests/fleet/test_settings.py`.
