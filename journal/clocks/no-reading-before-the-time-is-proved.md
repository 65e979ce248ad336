# No reading before the time is proved

Entry: D18, D19

**Problem.** [Receivers overruled wrong clocks](receivers-overrule-clocks.md), but a stake still dated readings by a clock that nothing had checked. It did so at a first boot, after 40 rounds without word, after a downtime that looked short, and whenever the error was under five minutes.
A reading keeps its date for good, and one that got the date of an earlier life's reading also got its id. On a long strip 631 readings were misdated, and 113 with clocks four minutes off.

**Decision.** A stake dates nothing until a receiver's date agrees with its time, or a neighbour's frame says that one has. That holds at every boot, and has no timeout. In the first trial both counts fell to 0, and three runs that had reused ids reused none.
Receivers overrule a time that is not proven from the tolerance on. The wait's timer, its slot on the disk, its four other ends, and the rules for tied and young times are deleted.

Two additions came from thinking through a late proof:

- A resting stake speaks only every ten rounds, so a proof would have crossed a survey at that pace. A proven stake now speaks within two rounds of hearing one that is not.
- A restarted receiver judges by the tolerance, while a survey may drift by minutes in a season. Two such receivers would have restarted every stake. So a proven stake passes over an objection that is within its own wider limit.

## The cold start need not use undated results

The first trial lost 0.002 to 0.035 of the open share of three 90-round cold starts. So a variant was built that uses a link's first result at once, and records it once the time is proven (`undated.patch`, the study `dating`).
The table gives closed rounds, which are the run's rounds times one less its open share. Each cell has three seeds, and one draw of each.

| survey | a first boot is believed | wait for the proof | use undated results |
| --- | --- | --- | --- |
| 1,200 stakes, 6 receivers, before marks | 21.8, 21.8, 21.8 | 22.0, 21.6, 22.4 | 23.1, 21.9, 21.7 |
| the same size, with marks | 12.9, 13.7, 12.5 | 13.6, 13.2, 12.1 | 12.4, 13.6, 12.5 |
| 400 stakes, 8 receivers, collisions | 22.2, 22.1, 22.4 | 21.8, 21.9, 22.3 | 22.3, 22.0, 21.9 |
| 300 stakes, 4 receivers | 32.5, 15.1, 21.2 | 24.0, 16.1, 18.6 | 24.7, 14.6, 22.1 |

The columns differ by less than the seeds do. The proof rides on the first frames, and needs no link, so it stays ahead of the beacons that every place waits for. In a survey of 2,500 with 7 receivers, half the stakes had it in round 3, and nine in ten by round 5.

So the wait was chosen. The variant also has faults of its own. Both ends range a link that neither can offer, which made 5,000 more readings in that survey. And it uses a result that a lossy radio cannot promise to acknowledge in 30 rounds, or that a crash loses.

Two other ways were not built. Storing readings under a provisional date would leave them on disks after a crash, when no timer can date them. Sending results in a section of their own would halve the extra ranging, but keeps the second fault.

**A false lead.** One cold start took twice as long with the wait. Its cause was [a folded baseline](../receivers/a-folded-baseline-passed-for-an-offset.md).

## What it costs elsewhere

- A part that hears no receiver takes no readings, and no submissions. After 20 rounds a waiting client is told why. At a first boot such a part has no place either, but after a restart of all its stakes it could have gone on watching its links. That hid gaps, so such stakes now [keep a vigil](a-vigil-until-the-proof.md).
- A field log's rows wait too. A row that a newer one replaces meanwhile is never taken.
- A restart of all waits about a round longer, for the receivers' first fixes.
- Receivers must send `RMC`, and `air` now does.
- One receiver cannot mend clocks that are all wrong, so such a survey takes no readings until they are set. Letting one decide would let one faulty date prove itself.

**Left.** Each hop may add up to a tolerance, so a proven time can be some minutes off. That is why [a reading's id also has its range](../readings/the-range-in-a-readings-id.md).

**Tests:** `test_no_reading_is_dated_before_a_receiver_has_proved_the_time` and the rest of `tests/stake/test_receivers_time.py`.
