# Where a real radio loses ground

The first full `frostmark-field` (seed 94301, at c78ad73a) opened 0.859, against a target of 0.93. No stake misled, and the worst round was 99.9% covered.
**It broke `recovery`,** so the figure does not count: the median error after the storm was 0.914 m, against a limit of 0.848. Its twin was not run.
The error had been 0.71 to 0.77 m from round 100 to 240, and 0.88 just before, so the receivers' wander may be the cause. That is untested. A district of 2,186 stakes missed too.

Every stake's error budget was sampled in one round of five.

| loss | rounds of 480 | floor | why |
| --- | --- | --- | --- |
| the first 15 rounds, to a first place | 15 | about 10 | That is the default radio's. The first patch comes in round 7.5, not 4. |
| the first map's wait | 14 | | No halts run where frames collide. |
| strain nets and their rims, a tenth of the stakes | about 14 | | No patch, loose bounds, and false word of long radios. |
| the storm | 10 | 10 without a heading | A reach of 3.2 m passes 5 m with about 48 rounds to go. |
| the ridge | 7 | 7 | Its mirror image. |
| other calm ground | about 5 | | Mostly `particles`, in the first two hours. |
| reopening | 2.5 | 1.5 | A third is the allowance for stale altitudes. |

The floors add up to 0.94. So 0.93 leaves five rounds for the wait, the nets and all calm ground together.

## A retraction that had to come from everyone

In `colliding-crowd` (seed 1), two sound patches showed long radios, for five and six rounds. That closed about a tenth of the survey for 60.
A stake kept the word until it had heard each nearer peer take it back, and only then told the next ones. Half of the frames were lost, and the four sendings take 13 rounds.

Word now carries a label if it rests on one showing alone, and any peer's retraction of that label ends it. Word of two showings at once is treated as before, so a real district loses nothing.
I chose that over asking for a second patch, since only some patches of a real district show its excess. Its gain was not measured alone.

**Test.** `tests/stake/bootstrap/test_stretch.py`.
