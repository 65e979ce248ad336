# Slow gaps of 2 m were clear by radio alone

Entry: R37, R38

This also narrows R36.

**Problem.** A stake barred a slow crack only if its links fitted a line that opens. Rough flow spoils that fit, and it asks the opening to pass 45% of the slip. [The central map](../crevasses/ruling-out-two-metres.md) had been changed to rule a gap out, but the stakes had not.
I expected a few misses. With the links' true changes on staged seasons of 600 stakes, **most** gaps of 2 m had a clear part.

## Options

No stakes ran. Each rule takes a link's whole change, and its *rest*: what an even strain of the stake's links leaves of that. A link that meets it is barred for 45 m round its middle.
These are three seeds each of the Aletsch and a made-up valley, on days 30, 60 and 119, with 7 cm of noise. The slipping gaps slip four times as far as they open.

| also bar | single gaps partly clear, of 180 | slipping, of 180 | in fields, of 209 | sound Aletsch closed, % | valley, % |
| --- | --- | --- | --- | --- | --- |
| nothing | 114 | 161 | 207 | 0, 0, 2 | 0, 0, 0 |
| a change of 1 m | 1 | 0 | 12 | 29, 64, 93 | 76, 94, 97 |
| a rest of 0.4 m | 0 | 0 | 7 | 43, 77, 95 | 55, 83, 94 |
| **a change of 0.8 m, and that rest** | 1 | 0 | 14 | 21, 59, 87 | 51, 80, 91 |
| a change of 1.2 m, and a rest of 0.5 m | 5 | 0 | 38 | 9, 43, 76 | 38, 69, 88 |
| both ends' rests add up to 0.8 m | 1 | 0 | 26 | 15, 47, 80 | 15, 45, 72 |
| both ends' rests are 0.3 m, with one sign | 6 | 0 | 63 | 13, 38, 70 | 6, 20, 43 |
| both are 0.4 m of growth | 11 | 7 | 135 | 3, 14, 34 | 1, 7, 18 |

Flow that curves gives a link's two ends opposite rests, and a gap gives them the same. So I expected both ends' words to separate the two. They gain much in the smooth valley, but little on real ice at the same safety, and need a new record on the air.
Closing only the cell of a stake that has such a link left 12 single gaps partly clear, where the discs left 1.

## Result

On two fresh seeds of each ice, with the 13 cm of noise that a link's first sure range really has (`python -m benchmarks.gaps.by_radio --seed 11 --seeds 2`):

| | lines alone | with this rule |
| --- | --- | --- |
| single gaps partly clear, of 120 | 95 | 0 |
| slipping ones, of 120 | 102 | 0 |
| gaps in fields, of 143 | 142 | 8 |
| sound Aletsch closed on days 30, 60 and 119 | 1, 1, 0% | 44, 84, 99% |
| sound valley | 0% | 52, 84, 98% |

**The cost is very high,** and it falls on handhelds that carry the office's bars too. It was kept because a route over a gap is worse than a closed map. Ice that strains evenly loses nothing, at any strain.
One stake's nine links cannot do what the central fit does with hundreds. The way back is the office's word that ground is *clear*: a stake would say that only creep is in doubt, and a handheld would show that ground where the office has lately ruled a gap out.

**Left,** and since [taken up](the-office-reopens-rough-ice.md):

- The eight gaps in fields were not traced.
- Steps are taken out of a link's change, or every replanted stake would close its ground for good. A gap that opens in steps is left to the search for those.
- Under 0.8 m, the office still lists a crevasse days before a handheld bars it (R36). The row for a rest alone shows what a lower limit closes.

**Tests:** `test_a_slow_gap_of_2_m_is_not_ruled_out_though_rough_ice_or_slip_hides_its_line` and `test_a_handheld_does_not_show_a_slow_slipping_gap_that_raises_no_alarm`.
