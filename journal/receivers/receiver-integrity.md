# Doubting a receiver

## Problem

Release 0.6.0 believed every fix. These are prototype figures, on 144 stakes with six receivers unless it says otherwise.

| fault | 0.6.0 |
| --- | --- |
| one fix 200 m off | the track took it for a surge; usable stakes fell from 142 to 6, and its stake misled for 60 rounds |
| one fix dated 19 years ahead | no later fix was newer, so the receiver was dead for good; 5 to 7 stakes usable |
| a frozen receiver on fast ice | its stake ended 24.9 m off with a reach of 1.7 m |
| one of three receivers 15 m off | coverage 38% |
| a receiver dead for 45.5 days | its 16-bit stamp came round, and its last fix looked fresh |

## Who judges

| option | why, or why not |
| --- | --- |
| Every stake, on the residuals that it krigs | Not built. It adds up to 126 fits to the wake of 20,000 processes, and neighbours would disagree. A wrong first fix also seats its own stake's mode, so its residual is zero. And a beacon has only a 24-bit tag, so nobody else can name the stake. |
| **The GPS stake itself** | Its computer and radio are sound, and its five nearest fellows are the best witnesses that there are. One verdict holds for everybody, and costs one byte a beacon. |

Two things have to agree: time, and the other receivers.

**Time** (`screen`). A fix that the ice cannot have produced does not enter the track. Two in a row start a new track, and the old
one is kept, because time cannot tell a receiver that went wrong from one that came right or a stake that was moved. A fix that repeats the
last one exactly is no news. A misdated fix is used if the ice cannot have moved much in the difference, and reported either way.

**The others** (`integrity`). Each of the up to 63 subsets of receivers is tried as the sound one, in both hands. That covers one fault, a swapped
pair, and the case in which either of two could be wrong, with no rule for any of them. The result is a probability and a mean squared error.
The error goes into the fix's noise, so particles, resection and kriging all widen without knowing why. Over 0.95 the receiver is left out. A jump is the same test,
run for both tracks.

## What it is tested against

I saved what the GPS stakes knew in every sixth round of 20 sound surveys (120 to 600 stakes, 3 to 12 receivers, 2,186 views after round 20), and
added errors to their own fixes afterwards. Cells give the share of views with a doubt over 1 m.

| figure | prior | freedom | sound | 3 m | 4 m | 6 m | 10 m |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baselines | 0.02 | 12 | 0.9% | 39% | 59% | 87% | 97% |
| baselines | 0.1 | 40 | 1.0% | 48% | 71% | 92% | 99% |
| baselines at half their variance | 0.1 | 40 | 1.2% | 58% | 83% | 95% | 98% |
| tie points in the mesh | 0.1 | 40 | 0% | 64% | 90% | 99% | 100% |
| tie points, before round 20 | 0.02 | 12 | 0% | 27% | 40% | 57% | 60% |

The mesh looks better, but this flatters it: a real wrong fix bends the mesh that it is tested against, and the added ones did not. It is also late, and
after a storm it is metres out of shape just when fixes matter most. Baselines rest on ranges alone, so I took them, with a prior of 0.1 and 20 degrees of freedom.

Nearly all of the 1% was one sound receiver at the end of a thin arm, doubted by 16 m for good. One bend in the arm turned all five of its baselines
together, and I had taken their errors as independent. The shared part of the roads now counts as the stake's own error.

## What went wrong on the way

| seen | cause | now |
| --- | --- | --- |
| Two of four swapped: the whole survey went to its mirror image | A fix that was left out kept a variance of its error squared, and a swapped pair is good evidence for a mirror | it gets a variance wider than the survey |
| The two sound ones of those four doubted themselves by 50 to 200 m | two against two is a tie | a receiver that has left itself out is no witness. One that only doubts itself still is, or doubts would cancel and return |
| A GPS stake on a thin tail stayed usable, 719 m off | no patch, so no baselines | it borrows a peer's; failing that, a fix may be no further from another than the road |
| A jump at such a stake left 13% usable | at odds of 10 for "gone wrong" it was doubted but not left out, and everybody widened for it | odds of 30 |
| A receiver 40 m off was left out, then cleared for three rounds, and its stake published the fix as usable | a new frame had left it without baselines for a round, and no witness passed for no doubt | fewer witnesses cannot improve a verdict on the same track |
| A receiver 4 times noisier than its data sheet kept starting tracks | fixed gate | the scatter is learnt from the steps between fixes |

Two more were plain beforehand. The disc around the nearest GPS stake, and that stake's own region, rested on one unchecked fix, so both now wait for the verdict. And a
restart forgets a verdict, so everybody else keeps the old one until there is a new one. The alarm is kept on the disk.

## Three or four receivers

`gps-offset-three-gps` passed from the first version on, and hid how often its kind failed. I ran 30 fresh layouts with three receivers for 30 rounds, with one of them 5 to 12 m off from
its first fix, and 10 sound ones. A rigid fit absorbs most of such an error, and stakes were usable a few rounds before any verdict reached them.

| | break `honest` | open share of the sound runs |
| --- | --- | --- |
| as above | 17 of 30 | 0.739 |
| each of only three fixes has 2 m of doubt until it is checked | 15 | 0.683 |
| **5 m, and the misfit counts three times towards doubt** | 2; and 3 of 20 further layouts | 0.614 |

I did not measure the last two changes apart. They cost a sound survey with three receivers about four rounds of its cold start, which is 0.02 to 0.03 of the open share over 130 rounds.
With four receivers 4 of 16 layouts break. Counting their misfit twice shortens the breaches from 33 rounds to 21 and ends none.

That left 10 to 25% of such layouts broken. [Protection levels](protection-levels.md) take it from there.

## Results

`python -m benchmarks.receivers` draws 120 to 260 stakes, 3 to 12 receivers, ice of 0 to 14 m a day, and in half of the moving ones a surge of 3.9. These runs came before the last section's changes.

| runs | result |
| --- | --- |
| seeds 401-490, every kind of fault, 3 m to 10 km | `honest` broke twice, both with three receivers, 4 m and 6 m off. `recovery` was missed once, by 4 mm. With six receivers or more, 95% or more ended usable in every run |
| | Every wrong receiver was named, except seven that were 5 m off or less. Three of the ten moved stakes were named too, one of them to the end |
| seeds 501-508 with 1,500 stakes | `honest` held. One that lost one of its five receivers missed `recovery` |
| seeds 601-660, sound | no alarm, and every promise held |
| seeds 301-324, sound | no alarm; open share 0.0015 less than with all of this switched off, which is the GPS stakes' own first five rounds |
| 12 sound surveys with coarse GPS, or GPS or radios 2.5 to 3 times worse than told | two receivers named, both three times worse than told |

## The old rules

| rule | now |
| --- | --- |
| move denied to a doubted anchor | stays. It is the solution separation for a receiver that is doubted but not left out |
| unexplained slope | stays: it is the mesh's error, not a receiver's. [Without these two](../localization/one-error-model.md), stakes mislead |
| carried fix | stays for a fix on its way. A receiver that is silent while others are heard now has an unknown speed, and its track expires after 16,384 rounds |

## The test as built

[A later entry](protection-levels.md) adds to this for three or four receivers.

**A wrong receiver** is judged by its own stake. A fix that is frozen, or beyond the speed bound, stays out of the track. The track is tested against
the baselines, as in receiver autonomous integrity monitoring (Blanch and others, 2015). For each hand and each set S of receivers taken as sound,
a rigid fit to S leaves misses eₐ, of mₐ deviations:

    P(S) ∝ (1 + Σ_{a∈S} mₐ² / 20)^−(20 + 2|S| − 3)/2 · Π_{a∉S} 0.012 / (1 + mₐ²)        d² = Σ_{S∌own} P(S) |e_own|²

The stake floods d² as further variance of its fix. At 95% wrong it leaves the fix out, acts as a plain stake and raises a `gps` alarm, as it does
for a fix that is impossible or a receiver that alone is dead. After a lasting jump, the old and the new track are both tested. A first fix is not published until two
other receivers have checked it, or none has come in 20 rounds.
