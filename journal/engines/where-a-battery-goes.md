# Where a battery goes

## Problem

99% of the stakes of `season-small` were to last 120 days, which is 27.8 mW, with the office on. The median drew 29.2, and a settled stake woke 53 times an hour.
**The target is missed.** The median of `season-small` draws 29.9 mW in its fifth to seventh hours, and 21% of its stakes are under the limit. [The manual](../../docs/power.md#what-a-stake-draws) has the table.
Wakes fell by a quarter, but ticks and the office's sweep added 3.6 mW of listening. No run was longer than 15 hours.

## Wakes by cause

`python -m benchmarks.wakes plain`: 100 stakes and a gateway, for a stake and hour. The first column has ticks and the old uplink, in rounds 240 to 420. The second is rounds 600 to 900, when fewer readings are made.

| cause | before | after | floor |
| --- | --- | --- | --- |
| appointments | 19.1 | 12.3 | 6: each link once an hour |
| the pulse, and beats | 6.7 | 7.5 | 6 |
| the uplink; then the sweep, its calls and cargo | 11.5 | 9.1 | 8 |
| readings, and their repeats | 5.8 | 3.3 | 1 |
| a neighbour's frame | 4.9 | 4.8 | 0 |
| silent neighbours | 2.9 | 1.4 | 0 |
| unsettled; the map | 1.8 | 1.3 | 0 |
| all | 52.6 | 39.8 | 21 |

With no gateway, on the same rounds 200 to 320, wakes fell from 42 to 32 and the median from 26.7 mW to 25.2. In a crowd they fell from 124 to 60, and the median from 42.9 to 31.8.
The CPU of a stake-round went from about 1,200 µs to 900 with a gateway, on a machine whose load varied too much to say more.

**The floor** of this design is 25.4 mW: 14.9 suspended, 2.3 for those 21 wakes, 1.2 for answering, 1.3 for sending, and 5.7 for listening. That is 2.7 in the common window, 1.6 at ticks and about 1.4 for a sweep of middling depth.
So only 2.4 mW are left for all doubt, loss and faults, and a stake within three hops of a gateway spends that on its longer sweep alone.

**My wrong guess** was that only wakes mattered. A wake an hour is 0.11 mW, and so is 0.4 s of listening in each round. Listening is now the largest part after the suspended computer.

## What was changed

The window loses 45% of its frames, and each doubt about that loss cost more wakes than the doubt was worth.

| change | gain for a stake and hour |
| --- | --- |
| Two silent peers had all links checked, at a wake each. Now those two are ranged first | such checks fell from 0.55 to 0.01, at about 11 appointments each |
| [A ping comes before a question](../crevasses/ping-before-asking.md), which woke all neighbours | in a crowd, 19 records of the detector's fell to 3 |
| A crowd checks four links each for a neighbour's doubt | not measured apart |
| A stake no longer wakes in each round for the answer to a measured reading | 5.6 wakes fell to 4.2 |
| The watch takes a link whose hourly result is nearly due, and that result serves for both | 6.2 appointments fell to 4.1 |
| Spare appointments follow only the map's words and checks, and a longer appointment begins at 18 links, not 14 | answering fell from 1.5 mW to 1.2 |
| One dead peer no longer means sweeping 15% of the time for good | 1.6 mW for each stake beside one, by arithmetic |

A partition is still cut within 25 rounds, and a moved stake named within 23: the figures are in that entry.

**One cost showed later.** When the first fix comes after two hours, 48 stakes on batteries opened 2.9 to 4.9 hectares 42 minutes later, in six draws, and now open 0 to 2.3. They take their first readings a quarter as fast.
The old map had all radios on, with spare appointments, at that very hour, which is my guess for most of it. Waiting for answers was a part: a stake with no place now wakes for them again, which raised three draws from 0.1, 0.3 and 0 hectares to 1.6, 0.5 and 1.8.

## What was not built

- **One wave for belief, heartbeat and sweep.** The pulse runs outwards from each receiver just behind its news, and the sweep inwards to a gateway. News that ran against the sweep would take ten rounds a hop, and stakes take an anchor for lost at two.
  Sharing the wake would save 0.7 mW. With a sender's tag in each word, the sweep could still stand in for a lost heartbeat, which I estimate at six wakes.
- **Ranging in the sweep's wake.** The other radio would have to answer throughout the sweep's window, at 210 mW.
- **A belief an hour.** An estimate is renewed only by a step, and the office wants evidence of the last half hour.

## What would come next

1. **The sweep's slowing should follow the number of stakes behind it.** It is sized for 2,000, and costs 2 to 4 mW within three hops of any gateway.
2. **A crowd does not fit in the common window.** It loses two frames of three, swaps its peers, and so never settles: 18 wakes an hour are for that, and its radios stay on. It is 8% of `season-small`, so no other gain can reach 99%.
3. **A stake with no place** sweeps for 15% of the time, and never rests. The ridge's 34 stakes draw 40 mW.
4. **The season's handheld** books its 500 m for 120 days, and no battery there can last. It should be on for working hours only.
