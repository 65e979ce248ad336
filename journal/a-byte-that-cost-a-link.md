# A byte that cost a link

Entry: new

**Found by** an independent tester (a model). At 800 bytes an hour, 16 stakes map far worse than under 0.7.0, and coverage falls to 87.5%. **Still open.**

**Cause.** A ledger's record now names the whole address, so that [no stake acknowledges another's reading](acknowledgements-lost-or-false.md). A link with one reading
then takes 11.7 bytes to refill, not 10.7, and on this radio that is six links for a stake where there were seven.

| six seeds | readings | open share | runs that break `honest` |
| --- | --- | --- | --- |
| 0.7.0 | 56 | 0.47 | 0 |
| now | 48 | 0.28 | 2 |
| now, with a limit 10% higher | 56 | 0.46 | 1 |
| now, with one 25% higher | 63 | 0.58 | 0 |

**Not kept.** A higher limit is more than a stake could refill in 50 rounds, and a shorter tag brings the false acknowledgements back. Why so thin a mesh misses was not traced.

**Test.** `tests/stake/test_scarce_links.py`, an expected failure.
