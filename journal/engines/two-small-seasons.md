# Two small seasons, and where the battery goes

Entry: R54

Both seasons ran the stakes of 54abb80b, on one core each. Their maps were drawn with the field tools after the changes that they led to.

## Twelve days round the crowd

[`season-small` had collapsed on day 11](eleven-days-of-a-season.md), when false `moved` alarms spread through its crowd in a storm. This run has the same seed, 94101, and that season's storms, speed-up and deaths.
It is cut to the 140 stakes round the crowd, with six receivers and a gateway, and has no handheld or crevasse. The second storm silences 45 of its 74 crowded stakes.

**No stake raised `moved`.** All five promises held, the open share was 0.986, and every episode reopened at once. The whole 1,000 stakes were not run again.

But its clear share was only 0.435, through two faults that no staged record had shown: [a false crevasse](../crevasses/a-crowds-readings-gave-a-false-crevasse.md), and [the cut links of dead stakes](../crevasses/a-small-disc-for-a-dead-stake.md).

**Not traced.** Living stakes at the crowd's rim were called `lost` 162 times, on calm days too: 4 times on day 1, and about 20 a day from day 7.

## 120 days on batteries

This is a disc of 70 stakes from `season`'s valley, with seed 5701, rounds of five minutes, collisions, two gateways, 17 storms, seven deaths and two crevasses.

All five promises held, with no `moved` alarm, and all 63 living stakes were usable at the end. No battery went flat: the median stake drew 23.8 mW, and the worst 26.8.
The crevasses were listed after 3 and 6 days, none was false, and all 11 intervals held. Those figures are by the tools of 54abb80b.

| clear share | day 30 | day 119 |
| --- | --- | --- |
| with the tools of 54abb80b | 0.33 | not asked; 0.23 on day 50 |
| now | 0.66 | **0** |
| now, at the office | 0.51 | 0.03 |

By day 119 the crevasses are 12 and 3.6 m wide, in a survey 400 m across. They and their alarms bar 46% of the stakes, and the seams beside them 43%. So a very wide crevasse still closes far more than its strip.
On day 30 the office had a further 11% outside the ground that its stakes vouch for, which I did not trace.

## The battery

[The manual](../../docs/power.md#days-left) has the parts, from 120 calm stakes with rounds of a minute, at 170c0b4f. With a gateway the median stake draws 29.2 mW, and only 24% of the stakes would last 120 days. Without one, 78% would.

| what a sentry could save | mW now | because |
| --- | --- | --- |
| the computer's wakes | 7.3 | Each costs 400 mJ, so that is about 65 an hour with the syncs: one a round. The worst stake, which has a receiver, takes 10.8 |
| of those and of sending, the office's | 2.8 | One gateway nearly doubles the bytes, from 2,830 to 5,350 an hour |
| listening and answering | 4.9 | They are the same with and without a gateway |

Suspension takes 14.7 of the 27.8 mW that a season allows, which leaves 13.1. The worst stake must shed 8.3 mW, so cutting its wakes to a fifth would just do. Storms, crowds and handhelds come on top.
