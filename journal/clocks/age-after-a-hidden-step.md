# A clock set back across a restart left the age too low

Entry: H20

**Found by** random campaigns (seeds 201, 412, 6280 and 7555), and [known](survey-time.md#what-a-restarted-stake-may-believe-about-its-downtime).
A test asserted the breach.

**Cause.** A clock set back by s during a downtime d gives the same inputs as a downtime of d - s. A restart added at most a third of
the disk's age, so that the age never passed the time since planting. A larger step broke `widening`.

**No age is right in both histories.** Take a stake that has never had evidence. After a plain restart at 400 s its age is 400 s, by
the definition. After a restart at 3,400 s with its clock 3,000 s back, it must be 3,400 s. Disk, clock, timer and the empty inbox
are the same bit for bit, and it must publish in that wake.

**What lost.** A year more at every restart kept `widening` under any step. But it gave every plain restart an age longer than the
stake had stood, and the audit's `record.age` had to allow that. An exact age after a plain restart would break `widening` for
any step back that is shorter than the downtime, and too young is the unsafe side.

**Fix, in part.** The audit's clause is as it was: no age is longer than the stake has stood. Within that, a restart adds two thirds of
what is left, so a first restart allows for twice the step that it did, and a second for the same. The allowance also ends sooner:
as soon as a neighbour whose time began with the survey agrees with the stake's own. A year is added only if the clock is seen
to have gone back.

**That broke campaign seed 100003,** in which wiped stakes crash in a loop before any evidence, once with a step of 61 s. Their age was already the whole life of their disk, so nothing was left to add.
With no evidence the age is by definition the time since boot, and it need only keep counting until a neighbour is heard. From then on it now counts from the latest boot, which leaves the earlier lives as room.

**Open.** A hidden step that is longer than the allowance still leaves the age too low, on an estimate that is the whole survey. One such is a step of 2,017 s in a downtime of 1,720 s, on a disk of 50 minutes.

**Tests** in `tests/stake/test_clock.py`: `test_a_restart_allows_for_a_hidden_downtime_of_half...`, `test_a_plain_restart_makes_no_evidence_older...`,
`test_the_age_is_exact_again...`, `test_a_stake_that_has_heard_others...`, and the expected failure `test_the_age_allows_for_a_downtime_that_the_clock_hides_entirely`.

**A step a little longer than the downtime.** Seed 23016 of a sweep of clock faults sets clocks back 2,094 s in a downtime of 1,632 s. Three stakes then give an age 116 to 158 s too low.
Their clocks boot 462 s before their crash, so this is not strictly the impossible case. They miss the step because the logbook's last entry can be 20 rounds old.
With an entry in every wake that seed keeps `widening`, and its 81 stakes make 14,512 commits where they made 4,778. A step of 2,094 s in a downtime of 2,200 s breaks it as before.
[A note without a sync](the-last-wake-is-noted.md) has since done the same.

**Later:** [a restart allows for a year](the-age-allows-for-any-downtime.md).
