# The office kept the old radios

Entry: new

**Found by** an independent tester (a model), by reading. After a notice had changed `radio.range_m` or `ranging.sigma_m`, the office still vouched for ground and judged steps by the old values.

**Cause.** `settings` carried only the speed bound into the fleet's scenario.

**Fix.** It also keeps the longest radio range, the highest noise and the shortest range of a link there. These are all the keys of the radios that field tools read.

**Cost.** A longer range never opens more ground at the office. A change that was called off [stayed in its scenario](a-called-off-notice-stayed.md) too.

**Test:** `test_the_office_judges_by_the_worst_radios_that_stakes_were_told_of`.
