# A reading is retold with its answer, and submissions are limited in sum

Entry: D7, K108

[A quote in the answer](the-answer-quotes-the-offer.md) has since replaced this retelling. The limit on submissions stands.

**Problem.** [Retelling](both-ends-neighbours-keep-it.md) waited three rounds, or up to 90 while a stake sought its place, and never happened on a scarce or poor radio. Acknowledged readings were still lost on two seeds of six.
A second reader also rejected the argument that late refills cannot be helped, since a stake could limit the sum of its logs.

## The wait

`python -m benchmarks.overhearing wipe --seeds 1-6`: of 90 stakes, three die in round 70, and twelve of their neighbours lose their disks in round 90. About 1,500 readings are acknowledged.

| the other end retells | readings lost, by seed | mean open share | mean bytes a stake |
| --- | --- | --- | --- |
| after 3 rounds, or 90 while it seeks its place, and after its own offers (before) | 3, 0, 3, 0, 0, 0 | 0.965 | 17,020 |
| after 3 rounds | 0, 0, 1, 2, 0, 0 | 0.963 | 16,500 |
| **at once, in the frame of its answer** | **0, 0, 0, 0, 0, 0** | 0.963 | 16,620 |

The long wait had been chosen for the cold start's bytes, and that guess was wrong: it gains 0.002. Retelling at once even takes fewer bytes, because it rides in a frame that goes anyway. The class that held the readings is gone.

**Acknowledging only after the retelling** was not built. It would lose the same readings under another name, and a crash in between would leave a reading that was used and never acknowledged.

**What it costs.** In a flood of submissions at a stake whose neighbours were all just wiped, the slowest acknowledgement took 13 to 17 rounds on six seeds before. Retelling at once made that 18 to 35, against a promise of 30.
So a stake that has restarted retells nothing for ten rounds, as it already holds back spares. The slowest then took 17 to 26 rounds on eight seeds. Holding spares back while the stake's own submissions wait changed nothing, since a long queue already does that.

## Scarce and poor radios

At 1,800 bytes an hour:

| | lost when the deaths come in round 70 | open share | lost when they come in round 400 | open share |
| --- | --- | --- | --- | --- |
| no retelling (before) | 9, 9, 37 | 0.28 | 10, 13 | 0.772 |
| one telling at once, not passed on | 2, 5, 10 | 0.20 | not run | |
| **all the tellings, once the stake has its place** | not run | | **0, 0** | 0.772 |

One telling neither ends the losses nor is cheap. All tellings at once had earlier left a survey at 900 bytes an hour a quarter usable in round 600. So such a stake waits until it has its place, which costs nothing.
**That leaves a scarce radio's cold start,** of a few hours. There the same bytes can either place the stakes or make the eleventh copy of a reading, and the only design that loses nothing opens next to no ground.
A restart in that time also forgets which readings were not retold.

## Late refills

A hub takes submissions on four links at 30% loss. The loss then rises to 70%, and all four neighbours are wiped. This counts the seeds, of 40, on which some refill takes over 50 rounds.

| the hub may hold | late |
| --- | --- |
| 85 submissions, its whole limit (before) | 36 |
| **48: what 40 rounds deliver at 75% loss** | **4** |
| 36: as much as one link may | 2 |
| 18 | 0 |

At 36, one full link would stop submissions on all others, and a thousand submissions would need 34 collections, where a test allows 30. So the limit is 48.
No limit makes a refill sure. The budget pays for about 30 full frames in 50 rounds, and at 70% loss fewer than four of them arrive once in a hundred times. The late seed of the old test went 20 rounds without a delivery.
That test asks for five seeds of five, and still misses one, so it stays an expected failure. I did not choose a limit to suit its seeds.

Measured readings are not limited in this way. That would take two thirds of the room in which a stake follows the ice, and they are all retold, so a late refill loses none.

**Tests:** `test_a_reading_is_beyond_its_askers_neighbours_in_the_round_of_its_acknowledgement` and `test_a_stake_takes_no_more_submissions_on_all_its_links`.
