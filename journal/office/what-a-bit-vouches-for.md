# What a bit vouches for

**Problem.** A bit is only worth what the office knows of its stake. The first design let it say "nothing here is worse than any of my records of the last 48 hours".
That is safe after a restore, with no serials. But a stake with a new alarm or a new hole could then set no bit for two days.

| option | why not |
| --- | --- |
| withhold the bit until the new record has its receipt | A restored office holds the old record and sees fresh bits. |
| trust a record only through an unbroken chain of bits | Each outage of half an hour closes the ground until the next daily record. |
| send a hash of the record with the number, for two days after a change | After a storm, 500 stakes take 9,000 bytes an hour beside the gateway. |
| a few generations, each with its set | An office that is a whole turn behind is fooled. |
| **the bit names a time, and vouches for every standing since** | Chosen. The others were not built, and that figure is a sum. |

A stake may name any time after its last wrong standing, up to its first good one. It takes the one that ends in most zero bits, so a catchment has 5 to 12 labels, and each is one set.
The office needs no state but the standings. A restarted stake names its boot, so it needs no disk either. A changed stake is clear again as soon as its standing arrives.

A standing lists all of its stake's alarms and stepped readings, and counts them. So serials went, and an alarm that it leaves out has ended.

## The circle

The bit also says that the region lies in the standing's circle. I replayed the published rows of 300 stakes of `frostmark`, over eight hours with its storm. A standing took 40 minutes to arrive.

| rule | standings a stake | of the usable stakes, usable at the office after the first hour | labels in the last hour |
| --- | --- | --- | --- |
| the circle is 5 m, less the growth of 52 minutes | 4.2 | 0.90 | 18 |
| the bit vouches for the next half hour, so the stake's own slack absorbs that growth | 2.1 | 0.96 | 10 |
| **and a circle holds again once the region is back in it** | 1.9 | 0.97 | 10 |

A new standing goes ahead when 0.15 m of margin is left. With 0.3 m, 300 stakes of `frostmark-field-small` sent 2.4 each in 160 rounds, and with 0.1 m 2.0, for shares of 0.63 and 0.62.
Their reach is 3.2 to 4.2 m, so little margin is to be had there. Sending one as soon as it would have 0.5 m of margin, and not 1 m, cost 3.6 for 0.67.

## Wrong turns

- A stake moved its label to a rounder time once a later standing had its receipt. That closed its ground at an office that was restored from before then, though the standing there was good.
- The office went by the latest time that any label of the last lease had named. So a region that left its circle for one sweep closed the ground for three. The newest bit now counts alone, with any flare.
- Stakes set their bits as soon as a pause ended. An independent tester (a model) opened a gap of 2.5 m during one: the office had closed that ground, and showed 108 m of the gap as clear again for eight minutes. A stake now waits 15 rounds after any such outage.
- A link's two readings of one second were two items at the stake and one row at the office, so that standing was never whole.
- A standing that replaced a lost one was repeated at doubling gaps, and kept its ground closed for 15 hours.
