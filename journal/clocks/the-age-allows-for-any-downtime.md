# A restart's age allows for any downtime

**Problem.** A clock that is set back during a downtime gives the inputs of a shorter one. [A restart added two thirds of the disk's life](age-after-a-hidden-step.md) to `age_s`, up to a day.
A larger step left the age too young, which broke `widening`. A test asserted that breach, since an age was also meant never to be longer than its stake had stood.

**Decision.** The promise now lets the age be too old until the time is proven, and never too young. So every restart adds a year, as the region already did. The first evidence takes that back, and so does a proof after the first wake.
The share, its cap and the extra entries that they needed in the logbook are deleted.

A stake that has had to take an earlier time keeps the year until it has evidence, because its stored evidence may bear the wrong date. In a district of 15 whose clocks were a day ahead, the last such row came 13 rounds after the restart. With clocks that were behind it was 3.

**What it would have broken.** The field tools read an age as a silence. A bank's stake that restarted at a sampled moment would have swept its crevasse's bar by a year's travel.
At a speed bound of 4 m a day or more, a restarted stake's circle could also have passed for a tight place that had only grown. Both now take an age of a year or more as unknown. That was found by reading, before any run.

**Left.** A life with an unproven clock that is ahead can store evidence under that date. If the clock is mended during a longer downtime, the age is too young from the proof until the next evidence.

**Tests:** `test_region_and_age_allow_for_a_downtime_that_the_clock_hides_entirely`, `test_no_evidence_is_older_than_its_stake_once_the_time_is_proven_after_a_restart` and `tests/field/test_unknown_ages.py`.
