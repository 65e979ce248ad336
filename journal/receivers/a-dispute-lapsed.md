# A dispute lapsed, and did not spread

**Found by** an independent tester (a model), on surveys of 200 stakes with eight or twelve receivers, two thirds of which share an offset of 9 to 100 m.
`a-receiver-needs-a-witness.md` says that such surveys mislead only in their first rounds. Two of five fresh ones were wrong **for good** from about round 30: in one, 92 stakes were usable and 84 m off.

## Causes

A trace of each GPS stake's verdict, round by round, showed three.

1. A sound receiver whose five fellows are all wrong leaves itself out. A witness that saw two such receivers kept its dispute for only 20 rounds after its last new baseline. Then the majority won.
2. A dispute reached only the stakes that had a disputed receiver among their six nearest.
3. A stake whose anchors agreed published in rounds 7 to 10, up to four rounds before word could come.

## Changes

All but the first are for small surveys only, so a large survey's cold start is as it was. So is that of a sound survey with up to six receivers.

| change | runs under 90% coverage | misleading stake-rounds |
| --- | --- | --- |
| none (5 seeds) | 4, two of them for good | 835 |
| A dispute stands while the fixes show it. Each stake keeps the two nearest disputed anchors, and passes on all their stamps (25 seeds) | 10, none after round 15 | 551 |
| and a stake that knows of a seventh receiver waits four rounds more, and passes on one such beacon so that its neighbours know too (the same 25) | 0 | 23 |

The last row was measured before the six rounds' stay below. With it, on 15 seeds that had no part in the design, 14 had no miss and nobody misled. In the other, the baseline that showed the dispute came only in round 16: 236 misleading stake-rounds, in rounds 13 to 19.

The price: five sound surveys with eight or twelve receivers mapped 3.4 rounds later, and ended as open as before. Two receivers on a wrong datum now close the whole of a small survey.

## What failed

- **Waiting only where a stake had itself heard a seventh beacon**, and all six did not agree: 5 of 25 still missed. Neighbours hold the same six, so many stakes never hear a seventh.
- **One place for a disputed anchor.** At 10 m some verdicts flicker. When the one that was held stood down, a district had no dispute until another's stamp came.
- **Dropping an anchor as soon as it stood down.** Old copies of its dispute came back from neighbours, and one survey was still closed 60 rounds after its receivers were mended. It is now kept for six rounds. Ten of ten mended surveys then reopened.

Two receivers that jump together, or one after the other, or that have different offsets, raised no lasting dispute in 15 runs.

## What is left

- After every disk is wiped, floods are slow, and four rounds are too few: 2 of 5 such runs had 46 and 88 misleading stake-rounds, within 30 rounds of the restart. It has an expected failure. The wait should probably grow with the time that the stake's baselines took, which also covers small surveys of thousands of stakes. I did not measure those.
- In a large survey a dispute still reaches only the stakes that hold a disputed anchor.
- While the word travels, a stake among wrong receivers has the very inputs of one in a sound survey that is shifted by the offset. So any design must delay the sound survey by that time, or mislead. That sets a price, and is no limit.

**Tests.** `test_tied_receivers.py`, and `test_eight_of_twelve_that_share_an_offset_mislead_nobody_in_the_first_rounds`.
