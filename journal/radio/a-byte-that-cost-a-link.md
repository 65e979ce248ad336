# A byte that cost a link

Entry: new

**Found by** an independent tester (a model). At 800 bytes an hour, 16 stakes map far worse than under 0.7.0, and coverage falls to 87.5%.

**Cause.** A ledger's record now names the whole address, so that [no stake acknowledges another's reading](../readings/acknowledgements-lost-or-false.md). A link with one reading
then takes 11.7 bytes to refill, not 10.7, and on this radio that is six links for a stake where there were seven.

| six seeds | readings | open share | runs that break `honest` |
| --- | --- | --- | --- |
| 0.7.0 | 56 | 0.47 | 0 |
| now | 48 | 0.28 | 2 |
| now, with a limit 10% higher | 56 | 0.46 | 1 |
| now, with one 25% higher | 63 | 0.58 | 0 |

**Not kept.** A higher limit is more than a stake could refill in 50 rounds, and a shorter tag brings the false acknowledgements back.

## Why so thin a mesh missed

Each stake had six of the fifteen links in earshot, and its patch was wrong in two ways.

- A short list meant that nobody else was in range, so parts were mirrored to keep unlinked stakes apart. A list now says if its owner hears a stake that it has no range to.
- That alone left 4 of 12 seeds breaking `honest`. The first layout takes hops for distance, which they then are not: 811 of 2,724 patches were wrong by five deviations.

Such a patch is now also fitted from 32 scattered starts (`bootstrap/patch_scatter.py`). The best layout stands, and the others widen or unseat its points.
Of 2,386 patches 87 are wrong, and the sound ones hold 30% more points. None of the 12 seeds breaks `honest`, and their open share is 0.42.

**Cost.** Such a patch takes a few milliseconds more. Others take none.

**Tests.** `test_patch_rivals.py` has the rate, which was 12% and is 0.4%, and `test_scarce_links.py` the survey. Its open share of 0.35 is still missed on one seed in four, and is an expected failure.
