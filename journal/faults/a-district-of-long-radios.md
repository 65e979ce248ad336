# A district of long radios

Entry: H16

An independent tester (a model) made half of a survey's radios read 2 m long from the start. Coverage stayed near 55%, and two sound receivers were blamed.

A faulty radio was sought only against sound neighbours. When all are long, the layout stretches and absorbs most of it. What is left shows only in short links beside long ones.

A patch now estimates one excess for all its links, and keeps it if that saves 25 of chi-square. The patch is laid without it. Its stake widens by what the excess could add up to on the road from the
nearest believed anchor, and so do the baselines that it passes on and those by which a GPS stake judges its receiver.

The tester's survey now has 99 to 100% coverage at worst, on two seeds. Of 16 others, with 20 or 45 radios off by -2 to 4 m, one broke `honest` (87.8%, at 4 m).
`tests/stake/surveys/test_awkward_ground.py` shows the fix, and `test_known_misses.py` that miss.

The mesh still uses the ranges as read, so the district is closed: open share in the tester's survey fell from 0.52 to 0.27. The radios are not named, since a patch at the edge cannot tell which they are.

## The edge, and beyond it

Only some patches of a district show the excess: at its edge half the links have half of it. And a sound stake whose road from the anchor crosses the district is out of place with no sign in its own patch.
So a stake now tells its peers of its patch's excess, and of what excesses add up to along its road (`bootstrap/stretch.py`). A survey without such a patch sends nothing.

| 28 fresh layouts of 80 to 140 stakes, with 12 to 70% of the radios off by -4 to 6 m | break `honest` | worst round | runs with a round under 97% |
| --- | --- | --- | --- |
| its own patch alone | 1 | 89.7% | 6 |
| with its peers' word | 0 | 97.6% | 0 |

The two known misses went from 90.0 and 85.6% to 100 and 98.9%, and are now plain tests in `test_awkward_ground.py`. No patch of three sound surveys of 500 stakes showed an excess.
Open share in the faulty surveys fell from 0.36 to 0.31. The radios are still not named.

## Radios that read 12 to 15 m long

An independent tester (a model) found that this change had made those worse: 78% coverage over one run. It had dropped any excess over 27 m as absurd, and a link between two such radios has 30.

| three layouts, three seeds each | break `honest` | worst round |
| --- | --- | --- |
| no limit | 7 | 75% |
| a limit of 54 m, and a second step for an excess over 4.5 m | 2 | 82% |

The first step is linear, from a layout that the excess has bent. Both breaches were beyond a band of such radios.

With the second step and no limit, an absurd excess made a GPS stake's verdict NaN and crashed it, in 4 of 28 fresh layouts (`short-radios`). With the limit those four hold, as did the other 24.

## Beyond a band

Two gaps were left. A stake with no compact mode published its neighbours' product without the allowance: 18 m of reach, where the allowance alone was 34 m. And a stake whose own road skirted the band got none, though its links pulled it after peers that had crossed it.
The product now has the allowance, and a stake takes 0.8 of the sum of any peer that is nearer to the anchor.

On nine fresh draws of two of the tester's layouts, breaches of `honest` went from one to none, and the mean of the worst rounds from 94.9 to 97.9%. Their open share fell from 0.24 to 0.20. `band-of-long-radios` is in `test_awkward_ground.py`.

## A band in which no layout fits

A redraw took `band-of-long-radios` to 73%, and 2 of 10 seeds missed. Most stakes in the band had no patch at all, so none showed the excess, or one did only after baselines had crossed the band.
Those stakes had two or more links that read 10 to 24 m beyond the radio's range. A stake that has failed to lay a patch now takes that as its excess. None of the ten seeds misses, and their open share fell from 0.18 to 0.16.
A stake with a patch does not use the sign, since a data sheet may understate the range.
