# A host's skip was reported too late

Entry: K125

**Found by** an independent tester (a model), [in a record](../checking/the-promises-of-0.9.0.md) that lacked one row. Its host had been stalling, and was killed 5 s later. Its last count of skipped rounds was from before the gap.

**Cause.** A host wrote its report every 5 s, in the background, while its stakes published at once. So a kill could leave rows from after a skip, and no word of the skip. That record is gone, so this is an inference from its description. The test reproduces that state.

**Fix.** A host that has skipped rounds syncs its report before it runs the next step. That costs a report for each skip, and skips are at least a round apart.

Stakes that miss single wakes are still counted with the next report, so `check` still allows for a killed host's last 20 s.

**Test.** `killed_just_after_a_stall`.

## A skip overcharged a battery

A test on real processes showed `energy/` falling from 0.105 to 0.050 Wh. The stake had first woken in the last step before a skip. What it tells its radio is heard in the next step, and that step charged the batteries first, so its radio counted as ready for all 17 skipped rounds. After a skip the emulator now hears first. In other steps the order is the sim's, and makes no difference to the charge. A wake that ends only after the skip could do the same, so what it says of sleep is dropped. The test is `just_before_a_skip_is_not_charged`.
