# Bookings and sweeps

Entry: R24, R25

**Problem.** Stakes drew the whole map in editions and flooded it, and a handheld had to be told of everything that went wrong afterwards. Silence tells nothing, so every stake within 2 km pulsed, and six mechanisms watched for missing pulses.
A team at 30 km/h saw 13% of its way, and 1% among batteries. In the last full run on a real radio, handhelds showed no ground at all.

**Decision.** A handheld books its ground, and the stakes there sweep positive words towards it. It shows a cell only while the word is younger than `check` allows news to be. No part looks for silence.
Editions, tiles, pulses, leases, silence, alerts, doubts, horizons, islands and the stakes' kept bars are gone. Commit `4d2a81fb` is the last that had them. Without the detectors, `hazard_map` went from 3,500 lines to 2,200.

An event model had compared this with sending the merged map back to all stakes. That needs no booking, but showed silenced ground for 35 minutes against 5, at 1,580 bytes an hour against 575.

## Why a shown cell is safe

| rule | what it prevents |
| --- | --- |
| A stake sets a cell only if each known stake that may stand in it has vouched in this very sweep. | The model gave each cell one owner. A second stake in it could then have failed unseen. |
| A word says how long its sweep has yet to run, and the handheld dates it from its arrival. | No clock, and no frame that was held in a pause, can make a word seem fresher. |
| The checksum covers the booking's ground. | A word cannot be read against other cells. |
| Each word has its sender's own doubts, and a stake remembers them for as long as it counts on that sender. | A neighbour could otherwise call clear what the sender has barred. |
| A stake vouches only for six sweeps after a range of its own. | A stake that was moved among busy neighbours stayed clear for 30 rounds (R25). |
| A handheld lifts a crevasse only on its banks' word that it has closed. | Wiped or dead banks cannot end a bar by saying nothing. |

**R24.** I forced 24 outages that hid restarts, at 50 to 60% loss, among calm and settling stakes, on mains, with collisions and on batteries. No stake-round was unsafe, and in 20 of them the handheld was showing the struck ground.
**R25.** A stake that was moved by 12 m among settling neighbours stayed on the map for 1.1 to 4.6 rounds in nine runs. That is now R26's limit, the time to range a link twice, and `check` still counts those rounds.

## What each change gained

Each figure is one run of a strip of about 330 real stakes, on batteries whose frames collide. It is the share of the next 500 m that a team at 30 km/h was shown, unless it says otherwise. Two runs of one design differ by up to 0.1.
The *field radio* is `frostmark-field`'s, with 21 bytes of overhead, on fast ice. A stake's map has about 47 bytes a round there.

| change | before | after |
| --- | --- | --- |
| Hold a booking's bytes back at every usable stake. A busy survey empties the bucket, so half of all hops waited two ticks. | the booking went at 10 km/h | 24 km/h |
| Sweep at 13 or 14 cells a round, whatever the frames' range. At 17, only the longest hops came in time. | field radio: 0.29 | 0.58 |
| Bar 36 m round a lone silent stake, and not all its cut links. Stakes that die together stay `cut` for hours. | 5% dead: 0.67, and 0.23 on the field radio | 0.83 and 0.40 |
| Name vanished stakes in one sweep of four. | a standing handheld on the field radio: 0.39 | 0.67 |
| Fill the map's reserve before that of routine cargo. The shares of the survey and the uplink summed to all. | with a gateway: 0.35 | 0.67 |
| Range in every other round on a battery. | 47 bytes a round; 0.73 shown standing | 28 bytes; 0.78 |
| Pool the first signs of a gap among neighbours, at 4 deviations. One stake needed two results at 6. | a gap of 2 m closed in 5 to 7 minutes, and in 9 or more on fast ice | 4 to 5, and 2 to 4 |
| Let a neighbour's word span empty cells for 4.5 sweeps, and not 2.5. | a jammed survey: 0.6 ha shown | 2.5 ha |
| Let only a route come before urgent cargo. A standing handheld had kept stakes' first standings from the office. | the office showed 0.72 of a way | 1.0, and the handheld 0.93 |

The third row also has a second change, which is that others' marks are dropped when they do not fit. The first words had a head of 20 bytes, and it now has about 12. That was changed before any fair run, so it has no figure.
Of about 9,000 calm ranges, none but glitches was 3.5 deviations too long. One glitch did raise a false warning at first, since both ends of its link counted it.

## What failed

- **A sweep every 45 s,** as in the model. It would bridge one lost sweep, but starved the words: a standing handheld showed 0.80 against 0.87.
- **Making marks coarser to fit.** A wider mark is safe, so I widened them. Each hop then closed more ground, which cancelled more clear cells, which made more marks. A standing handheld fell to nothing within ten rounds.
- **Rows across the corridor** in place of Hilbert's curve: 0.57 against 0.67. A corridor of six cells gave 0.72, which is within the noise, and leaves less room to steer.
- **Leaving out odd sweeps first** when bytes are short, so that all stakes drop the same ones: 0.67 against 0.73 without. It was deleted.
- **More dither,** a wider rim and a longer warming gained nothing that I could measure.
- **Seeding the checksum with the booking's name.** A damaged frame then looked like a word of an unknown booking, and stakes asked for it. The name is now XORed into 20 of its bits.
- **First bytes from `E0`.** `E4` is the format byte of a GPS stake in a crowd, so for ten minutes nobody heard those. No small test had such a stake.

## Why handhelds had shown nothing on the real radio

I did not trace that run. But the old code took any neighbour beyond 1.2 ranges of a link to be misplaced, and closed all ground round the listener. Frames carry 1.33 ranges on that radio, so most stakes hear one. The test now goes by the frames' reach.

## Where it stands

These are trips of 5 km along a strip of 1,070 real stakes, with the field radio, batteries and fast ice. Each team booked 15 minutes ahead. No handheld was unsafe, and every promise held. No twin was run, so the cost in open share is not known.

| ground | ahead share | stops |
| --- | --- | --- |
| 5% dead, no gateway | 0.94, 0.94 | 6, 5, where the central map had 23 and 21 |
| calm, one gateway | 0.97, 0.67 | 0, 6 |
| 5% dead, one gateway | 0.64, 0.30 | 20, 37, where the central map had 11 and 14 |

The second team of each run set out where the first then stood. The first two runs are from before the last two changes above, and 99% of their stakes stayed usable.

**The third is the case that the target names, and it misses 0.80.** Its survey was troubled before any team came: a dispute between receivers closed a quarter of it for half an hour. In round 140, with two teams on, 161 stakes were `adrift` and 86% usable.
They had had no news of an anchor for 20 rounds. All stakes had spent their whole budget since round 60, and the first went adrift as the second booking reached it.
So the bookings probably tipped a jammed survey over, which would cost far more than 0.005. No twin has confirmed that. The three runs have different seeds, so the table does not separate the gateway from the dead.

- **A survey that never rests leaves too little.** In `frostmark-field-small` with a gateway, a storm and 5% dead, stakes spent 7,900 bytes an hour. A third of all words could not be paid for, and a standing handheld showed 1 to 4 ha. Its one judged team was shown none of its way, before the last two changes.
- **Many discs share badly.** Among stakes that were told their places, twenty handhelds within 700 m each showed 72% of the stakes within 150 m, and 16% within 500. Their renewals take much of the bytes. A handheld could adopt a neighbour's disc, and renewals could ride in words.
- **A standing handheld is not cheap for each stake.** Its 400 stakes listen throughout, wake 2.5 times a round and send about 2,300 bytes an hour in words. It is cheap only because the old lease held 6,000.
- **The nearest cells flicker.** Their words live 104 s, so one lost sweep closes them for up to half a minute.
- **A handheld can show more than the central map** round stakes that have just died, since the office waits for new readings of the links that enclose them.
