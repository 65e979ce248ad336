# A slip too small to be a move

Entry: new

One run showed two bugs: regions missed after a block had slipped, and the maps reopened its gap. Both are fixed, but for the rounds in which no stake can know.

**Found by** an independent tester (a model). In a strip of 13 by 4 stakes on batteries, 16 are paused from 8,940 s for 30 minutes. At 9,000 s the 20 eastern stakes slip 2.5 m, with four receivers, and so open a gap among the paused ones.
On seed 12, coverage was 88.5% in rounds 213 to 216. An earlier commit had kept `honest` on that seed.

**The wrong guess** was that a deleted guard (74b02623, 341374dd) or the new pings had done it. The code from before those changes breaks the promise too, so the one run that held was luck.

| code | pause | seed 12: worst coverage, breaches | seed 26 |
|---|---|---|---|
| 750ae30b, without handhelds | yes | 84.6%, 15 | 71.2%, 49 |
| 6c56f7a3 or shortly before, with four handhelds | yes | 88.5%, 4 | 67.3%, 48 |
| 6c56f7a3, without handhelds | no | 96.2%, none | 67.3%, 30 |

## Why the regions miss

The estimates of seed 12 show this.

1. The slip puts the eastern stakes 1.6 to 2.7 m off, in regions with semi-axes of 2.3 to 2.9 m. Whether they are covered depends on which way their errors lay before. No stake can know at that instant, and the slip is 38% of the survey.
2. The twelve stakes beyond the pause go `adrift`. Eleven minutes after its end they are back at their *old* places, with the cause `bias` or `particles`. No stake raises `moved`.
3. Three of the four eastern receivers raise `gps`, at 10,141 s, 10,741 s and 11,924 s, and keep it to the end. Their fixes are the sound ones.
4. Near 12,800 s, the block's errors grow by about 0.7 m, to about 3.5 m, and six stakes are outside. The far end is still 2 to 3 m off at 14,300 s. What set off that last step was not traced.

From reading the code, three guards each pass such a slip by design. `FixGate` sees a jump only from about 3.5 m. `DisplacementMonitor._is_slight` takes it for a narrow gap, [whose banks keep their places](a-narrow-gap-restarted-its-banks.md).
`Slip` caps the jolt that it has seen by the speed bound, which allows 6 cm in half an hour. None was switched off to confirm its part.

The pause prolongs the miss. Without it, on mains power, half of 24 stakes that slipped had 67 to 88% coverage, and over 90% within about 12 rounds, on four seeds of four.

## The word of a slip

Inside the block no link changes, so its stakes must be told (`integrity/slip_notice.py`). The word is an urgent flood, and it is silent on ordinary ground.

- A stake with two links that have stepped, while another holds, tells all within 7 hops.
- A receiver whose fixes step by 4.5 deviations tells all within 12. That counts once a second receiver has stepped alike, since one alone may be at fault.
- Regions hold 1.2 times the slip in quadrature for 30 rounds, and let it go by round 120.

| option | |
| --- | --- |
| Raise `Slip` beyond the speed bound | It rides on beliefs, a hop in each step and only among stakes that were cut off. It would also loosen the mesh and its ties. Not built. |
| A floor on the semi-axes, in place of quadrature | It would close less, but a region of 4 m then holds no more than it did. Not built. |
| Widen every stake that is back from an outage | It would cost every storm, and not reach the block's inside. Not built. |

`python -m benchmarks.slips` moves half of 24 stakes by 2.5 m. Each row below adds one change, and gives the open share after the slip for seeds 1 to 4 on mains power. A blank was not run.

| change | rounds under 90% | receivers named | open share |
| --- | --- | --- | --- |
| before | 20, 5, 19, 5 | 2, 3, 2, 2 | 0.88, 0.66, 0.78, 0.91 |
| the word, which only widens | 7, 4 | 1, 3 | 0.91, 0.56 |
| a jump that links bear out is not held against its receiver | 7, 4, 4 | 0, 1, 2 | 0.95, 0.61, **0.31** |
| such a receiver's track is loosened, so that it follows its next fix | 7, 4, 4, 4 | 0, 0, 0, 2 | 0.93, 0.85, 0.93, **0.19** |
| no dispute begins for an offset of under three slips, while regions hold the slip (160 rounds, not 90) | 7, 4, 4, 4 | 0, 0, 0, 0 | 0.96, 0.87, 0.94, 0.83 |

**Sound receivers were blamed for good.** A jump counts against a receiver at 30 to 1 until witnesses choose the new track, and no baseline can resolve 2.5 m.
**Each half of that fix closed all the ground of one seed.** Some tracks had jumped and others had absorbed their step, so they formed two groups. Then the fixes ran ahead of baselines that still joined old links with new, and a dispute that has begun stands on fainter evidence.

Two more rules came from cases that these missed.

- **Behind a pause** one receiver ran on, and its fellow and the rim were off. The test then missed by one round. A lone step that arrives over 15 rounds late is now seconded by the stake that gets it, unless that has restarted. The test's coverage is back in round 94, where it was 101.
- **A slip along the rim** breaks only one link of each stake, so five receivers of three surveys were still named. One link now counts beside two receivers, and none of four surveys names any.

**Two false slips.** One fix that was 12 m off, averaged with two sound ones, passed for a step of 4 m. Four such receivers closed a survey for 50 rounds. The fixes on each side of a step must now agree.
Radios that all go wrong at once step every link, and that passed for a slip too. [It no longer does](how-long-to-hold-a-slip.md).

### On fresh seeds

These are seeds 21 to 23. The code from before is 3fbb0840, so it also lacks other changes to the radio.

| ground | rounds under 90%, before | after | receivers named, before and after | open share, before and after |
| --- | --- | --- | --- | --- |
| mains | 19, 19, 13 | 9, 8, 9 | 4, 0 | 0.89, 0.90 |
| batteries | 16, 23, 17 | 11, 9, 11 | 5, 0 | 0.81, 0.84 |
| 192 stakes (before: seeds 1 to 4) | 11, 20, 22, 15 | 1, 1, 1 | 17, 1 | 0.93, 0.97 |
| a strip whose banks are paused for 30 rounds (before: seeds 1 to 4) | 31, 37, 43, 64 | 2, 30, 31 | 13, 9 | 0.84, 0.92 |
| mains, 3.8 m | | 7, 8, 8 | 0 after | 0.63 after |
| mains, 2.5 m together | | 8, 6, 7 | 0 after | 0.93 after |

Every miss that is left begins at the slip, and ends when a link across the rim has been ranged twice or a fix has come. No stake was misleading.
**That much is a limit:** until then the stakes have the inputs of a calm run, and only regions that are always 2.5 m wider would hold. While a rim is off, its block's receivers can be named too, since their jump is then that of a fault.
A slip of 3.8 m closes its surroundings for about an hour. Two surveys without a slip sent no such word: 200 stakes with heavy loss, and `frostmark-field-small`.

## Why the map reopens

The paused stakes have `vanished`, which bars the gap. That bar ends when they publish again at 10,740 s, and their ground is clear once they have places.
Links across the gap were ranged from 10,821 s on, but those first readings took from one to eleven minutes to be acknowledged. At 11,160 s only the two links of one stake were barred as stepped, and 105 m of the gap was clear.
A crevasse had been listed by rates at 11,070 s, was gone at 11,130 s when more stakes had places, and was back at 11,190 s.

With 24 stakes and the same faults, the gap was clear again for four rounds on two seeds of three. With ranging held back for 8 rounds more, as in the test, it was so for 9 to 11 rounds on all three.

## Stakes that are back wait

| option for the central map | |
| --- | --- |
| Bar each link until it has a reading from after the return | A result that agrees with its link leaves no reading, so sound ground would stay closed for up to a day. Not built. |
| Wait after any silence of 10 rounds | Scarce radios are that silent all the time. Not built. |
| **Wait 15 to 20 rounds after a stop of 10 rounds, or a silence of 20** | Chosen, as [the office's bit](../office/what-a-bit-vouches-for.md) does. `zones/returned.py` looks at the record at four fixed times, so no ground flickers. |

Stakes that had no reading before their silence are starting, and do not wait. With rounds of six hours my first form closed a whole survey for a day, so the wait ends after an hour, or two rounds.
On `frostmark-field-small`, seed 31, a quarter of the clear ground waited for 16 to 20 rounds after the storm. That is 2.8% of the run's clear ground, and nothing at other times.
If ranging stays out for longer than the wait, the gap is left to the alarm `cut`.

**A handheld** showed the gap for one row, in one of twelve small runs with an outage. A stake vouched after one result, which may lie along its bank.
It now vouches only once 80% of its links have been checked, or after 15 rounds, and it hurries those checks while it is on duty (`integrity/gaps/outage.py`).
Two thirds of the links, and six at most, cost 0 to 2 rounds, but failed when the links across were ranged last. With 80%, sound ground reopened 1 to 5 rounds later than before in eight runs, and 2.5 on average.

**Tests.** `test_slip_in_a_pause.py`, `test_slip_notice.py`, `test_returned.py` and `test_gap_in_an_outage.py`.
