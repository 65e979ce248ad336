# A slip too small to be a move

Both bugs below are open. Each has an expected failure in `tests/open_bugs/test_slip_in_a_pause.py`.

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

**A design, not tried.** Let links that have stepped together raise `Slip` beyond the speed bound, pass that on across the bank, and blame no receiver for an error of that size meanwhile. It would change the records of surveys with gaps, and may close their banks, so it needs the scoreboard.

## Why the map reopens

The paused stakes have `vanished`, which bars the gap. That bar ends when they publish again at 10,740 s, and their ground is clear once they have places.
Links across the gap were ranged from 10,821 s on, but those first readings took from one to eleven minutes to be acknowledged. At 11,160 s only the two links of one stake were barred as stepped, and 105 m of the gap was clear.
A crevasse had been listed by rates at 11,070 s, was gone at 11,130 s when more stakes had places, and was back at 11,190 s.

With 24 stakes and the same faults, the gap was clear again for four rounds on two seeds of three. With ranging held back for 8 rounds more, as in the test, it was so for 9 to 11 rounds on all three.

**A design, not tried.** Keep a bar on each link of a stake that had vanished until the link has a reading from after its return, as [the office's bit](../office/what-a-bit-vouches-for.md) waits 15 rounds. That delays every reopening after a crash or a pause, at a cost that is not measured.
