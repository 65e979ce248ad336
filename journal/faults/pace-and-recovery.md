# A faster mesh, and what `recovery` is made of

## Problem

`recovery` was the promise that broke most: one `frostmark` seed in six, and 4% of the fault campaign. I did not know how much of
that was the algorithm's.

I took the stakes' own ranges at round 120 on four layouts of 1,500 stakes and solved them centrally, without GPS, to get the shape
that the mesh was heading for. After the same kriging its RMS error was 0.71, 0.91, 0.57 and 0.62 m. The mesh's was 0.85, 1.11, 1.10
and 0.72. What remained was bending, the slowest motion that a sheet has.

## Better interpolation: little there

On dumps from 24 runs I tried the kriging offline. The mean RMS error was 1.090 m as it stood.

| change | error (m) |
| --- | --- |
| variogram power 1 or 1.9 | 1.093, 1.095 |
| weights from the variogram alone, or mostly from the particles | 1.080, 1.096 |
| complex weights, with a term for turn and scale | 1.079 |
| blend in 15% or 30% of the landmarks' image | 1.090, 1.116 |
| the GPS stakes' true positions | 1.074 |

Student-t weights against a badly tied GPS stake changed nothing. I kept the complex weights, for the case that the mean hides: with
a scale error of 0.18%, a tip whose own GPS stake was loosely tied was 3 m off.

## Momentum

A stale message drags on a smooth motion. The old rule cancelled the mean drag, but was capped at 0.65 for safety, and with the default
loss the cap always bound. In a linear model with the real wake order and loss, starting from real landmark errors:

| rule | error left after 45 / 100 rounds (m) | 40 rounds after a storm | stable without loss, at triple loss, with uneven step rates |
| --- | --- | --- | --- |
| no momentum | 0.71 / 0.58 | 0.26 | |
| momentum 0.6 (as it was) | 0.53 / 0.39 | 0.15 | |
| best fixed gain and momentum | 0.34 / 0.22 | 0.07 | no: 0.92 at 100 rounds if every stake steps every round |
| drag cancelled by the mean age of messages | 0.40 / 0.22 | 0.07 | yes |
| drag cancelled link by link, with the stake's own pace | 0.30 / 0.17 | 0.06 | yes; kept |
| the same with the peers' paces | 0.29 / 0.16 | 0.06 | yes; needs 16 more clouds |

The real stakes taught three more things.

1. **Low drag remembers every nudge.** With the new rule 5 of 8 storms broke `recovery`, against 2 before. At a rejoin, links pull one
   way for a round or two, and the mesh coasts on it. Only small steps now add to the pace: 2 of 12 broke, against 4 without that and
   3 for the old rule.
2. **A settled mesh spun.** When links were read again at round 120, stakes that stepped every ten rounds turned the whole mesh by 2 m. The
   drag now rises with the time between steps.
3. **After a storm the mesh hardly stepped.** Patches and vectors went first, and every GPS stake, being four hours stale, was thrown out for
   any live one and then fetched again. With beliefs first and GPS stakes kept, the storm's median error 15 rounds after it fell
   from 0.97 to 0.84 m on 5,000 stakes.

| 12 layouts of 1,500 stakes | error at round 60 / 120, slow ice (m) | the same, fast ice |
| --- | --- | --- |
| before | 0.785 / 0.750 | 0.842 / 0.746 |
| with pace and complex weights | 0.755 / 0.689 | 0.806 / 0.698 |

On `frostmark` seed 51, the storm's stakes were at 0.61 m before it and 0.76 m after. They are now at 0.55 and 0.63 m.

I also tried, in the linear model, feeding the GPS residuals back into the mesh after a rejoin. It took 0.05 m to 0.03 m, and I left it out.

## What is left is mostly not the fault's

On 600 stakes with 5 GPS, the same seeds broke `recovery` after a four-hour storm whatever I changed. So I ran them without the storm.

| seed | median error at round 120 / 422, no storm (m) | central bound |
| --- | --- | --- |
| 7 | 0.61 / 0.75 | 0.97 |
| 11 | 0.70 / 0.90 | 1.15 |
| 14 | 0.58 / 0.96 | 0.95 |

These runs were lucky at first, and then came down towards what their links and receivers really say. A central solve of the stakes' own
readings worsens too: from 0.82 to 1.00 m on seed 19, and from 0.55 to 0.76 m on seed 11. The promise allows 0.1 m. With a handful of GPS
stakes the median is one draw of a few shared errors, and any estimator that takes in new readings redraws it. A faster mesh lowers the error
before the fault as much as after, so it does not lower this rate.

Reading each link three times in its first hour makes later readings matter less: 9 of 200 campaign seeds broke a promise, against 12, and the
final error was 0.484 against 0.497 m, for 8% more CPU. I kept that. I also narrowed the regions by the averaged noise. One of 28 storms then broke
`honest`, so that gain stays as slack.

An estimate that stopped listening, or was made worse before any fault, would pass. Neither would serve a snowmobile.

## The plateau after a long storm

`storm` seed 811 broke `recovery` with an error that seemed to stop falling at 0.84 m. I suspected the GPS filters, and then links wrongly marked as
blocked. Both guesses were wrong. A central solve of the stakes' own ranges, put through the same kriging, gave 0.56 m, so the mesh was simply not
there yet: 0.79, 0.53 and 0.40 m away at 20, 40 and 60 rounds after the storm.

The drag was meant to be 0.05 and was about 0.25. The rule made up for at most one and a half missed frames, but 3% of links are in an outage at any
time, and each held its peer's cloud still for up to 40 steps. In the linear model, on that survey's geometry:

| rule | distance from rest 20 / 30 / 50 / 80 rounds after the storm (m) | |
| --- | --- | --- |
| as it was | 0.61 / 0.48 / 0.38 / 0.27 | |
| drop a link after 5 missed frames | 0.59 / 0.44 / 0.26 / 0.15 | |
| carry unheard peers along at the stake's own pace, by the step | 0.52 / 0.32 / 0.15 / 0.08 | unstable when stakes step in 60% of rounds |
| the same by the round, with a drag of 0.02 (kept) | 0.49 / 0.31 / 0.13 / 0.07 | stable without loss, at triple loss, and at step rates of 0.6, 0.25 and 0.1 |

Carrying over 0.9 of a step into the pace was unstable at triple loss, so that share stays at 0.6. Dividing a late step by the root of its wait kept a
settled mesh talking; dividing by the wait does not. A stake that has lost touch with most of its peers carries none of them, or nothing would stop it.

With real stakes, a six-hour storm on 2,000 went from 0.99 m to 0.59 m at 55 rounds after it. Settled traffic on slow ice rose from 48 to 50 bytes a round.

## Would a better filter mend it?

`storm-small` seeds 201 to 222 and `frostmark-small` 101 to 122 break `recovery` in 8 runs of 44, always on median error. I ran each without its faults. In
the end the error was the same, 0.569 m with and 0.570 m without. Then I took the noise out of the world, and left the data sheet as it was.

| 22 `storm-small` seeds | standard deviation of the median error's change, before to after (m) | break `recovery` |
| --- | --- | --- |
| as they are | 0.131 | 4 |
| without the faults | 0.135 | |
| every fix exact but for its bias | 0.073 | 3 |
| every range exact but for its bias | 0.097 | 7 |

So fixes make most of the wander, but a perfect filter of either kind would not end the breaks. I had sketched a joint filter of all receivers, which shares
one velocity through the mesh. It would take about a fifth off their noise, and I did not build it.

The same 200 campaign seeds broke `recovery` 5, 10 and 9 times at three commits that differ in how a restarted stake ranges and is refilled. Their mean final
error was 0.500, 0.506 and 0.501 m. Only three seeds broke at all three. I ran the first five without their faults, and four ended with the same error. The
fifth (7025) wiped every disk four times, and with them all that the receivers had averaged.
