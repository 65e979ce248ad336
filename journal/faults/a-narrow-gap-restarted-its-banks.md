# A narrow gap restarted its banks

Entry: new

**Found** while [the office's lease](../office/missing-news-left-ground-clear.md) was mended. A gap of 2 m restarted 10 or 11 of 32 stakes, on 2 of 24 seeds.

**Cause.** A stake with a third of its links broken, or two beside two silent peers, took itself for a moved group's rim. Its warning restarted two rings of peers.

**Fix.** Broken links whose changes have a root mean square under 2.6 m make no rim, unless more peers are silent than links broke. Regions hold so much, and the mesh follows it.

**Not kept.** A limit of 3.6 m for each link raised the usable share after gaps of 3 m from 0.76 to 0.85. But usable stake-rounds outside their regions rose from 373 to 431, and from 336 to 528 after a slip of 4 m.

**Left.** Wider gaps still restart up to 24 stakes. A receiver that is carried 2 m may raise `gps`, which closes a few stakes round it. Whether this began the wave in `season-small` is not known.

**Tests.** `test_narrow_gaps.py`.
