# Doubt that only links can clear

## Problem

In a crowd whose frames collide, a stake can claim 5 m and be 10 to 58 m off. In 48 runs of `benchmarks.refills collisions`, seeds 111 to 126, twelve stakes did.
[An earlier fix](../localization/false-confidence-traced.md#10-peers-with-two-modes-as-witnesses) had blamed one blocked path among peers with two modes.

## How I knew

For every usable stake that was well outside its region, I printed each link's true error, its miss and the state of its peer. A blocked path was only part of it.

- **Doubt vanished with the links.** A stake that a link contradicted was rightly wide. Then its peers were wiped, nothing contradicted it, and it became usable, 49 m off.
- **Two placed peers passed for four.** Of 89 usable stake-rounds over 7 m off without landmarks, 84 had two agreeing links or fewer.
- **Dissent was skipped above six links,** though that count includes links that miss by 12 m.
- **A new mode started clean.** A wrong image moved a listener 58 m while no peer could object.
- **Five peers nearly in a line outvoted** the one link that showed the stake on their wrong side, 27 m off.

## Options

A stake's *doubt* is the variance that its particles cannot show. The rule is that it falls only when enough links agree, or when every ranged peer has a place.
A mode starts with 4 m² of it, unless it is the stake's first and landmarks confirm it.

| 36 runs, seeds 111 to 122 | misleading stake-rounds | usable but not covered | open share |
| --- | --- | --- | --- |
| as it was | 26 | 345 | 0.377 |
| three links clear a doubt | 29 | 156 | 0.356 |
| four clear it, dissent always counts, with a later ledger | 4 | 149 | 0.343 |

I had expected three to do. But three peers near a line agree with the mirror image too. The counts are noisy: two unrelated changes to the last row gave 7 and 14.
A doubt that nothing clears fades by 1% a round, since the peer that it waits for may be gone for good.

Those two sets showed the fourth cause, and seeds 301 to 316 the fifth. For the fifth I could have let no number of links outvote a gross miss. I did not try it, since about one stake in
100 has a path blocked by 10 m. Instead, such a stake samples its rings, and doubts only if they have another peak.

## Result

Seeds 401 to 416 played no part. Both sides have 48 runs.

| | before | after |
| --- | --- | --- |
| stakes that were ever misleading; their stake-rounds | 10; 81 | 5; 60 |
| usable but not covered, stake-rounds | 562 | 265 |
| lowest coverage | 93.2% | 96.2% |
| broke `honest` | 0 | **1** |
| missed `recovery` | 9 | 11 |
| open share | 0.388 | 0.350 |

So it is halved and not gone, at a tenth of such a crowd's open share. On 12 campaign seeds, 4 of `sparse-6`, 8 of `clusters-small` and 4 of `storm-small`, the open share moved by
0.001 at most. The whole doubt takes 1.1 to 1.4% of a run's time.

## Still wrong

`--order half --seed 411` has two misleading stakes at once. Four of the five that remain have a path blocked by 10 m or more, among three to six links that nearly all fit the wrong place.
One has only three links and counts as checked, because its other peers are not yet ranged. Counting those as well is the next thing to try.
