# Shear, seen from the place

Entry: H4

**Found by** an independent tester (a model), and left open by [the first fix](../receivers/receivers-on-still-banks.md). A valley with receivers on its ice and hourly rounds had an open share of 0.3 to 0.5, from 0.93.
And the start of a tenfold surge between bank receivers still broke `honest`: in 3 of 6 runs with rounds of 600 and 1,800 s, down to 72%.

**Cause.** One figure, the strain of the ranges, stood for every kind of lag. I logged each stake's ranges, mesh and true error in some 60 small surveys, and compared:

| | true error (m) | strain, as a lag (m) | the estimate's own move against its anchors (m) |
| --- | --- | --- | --- |
| steady flow between banks | 4.4 | 5 | 4.2 |
| a valley with receivers on it | 0.9 | 7 | 1.6 |
| a fault line | 0.7 | 2.5 | 0.3 |
| 16 rounds into a surge | 3.7 | 0 | 0.5 |

A steady strain says nothing of what the anchors take out, and the estimate's own move does. At the start of a surge neither shows: one link leaves its trend only after the ice has moved about 2.7 m.

**Fix.**
- A steady lag is measured by the estimate's move against its anchors' fixes.
- A strain counts only as far as the links' lengths in the mesh have not followed it.
- With long rounds, a stake fits a strain to how far its newest results are off their trends. If that is beyond chance they become readings, and it tells its peers. Ice that has only slowed does not count.
- From the first word, the allowance grows no faster than the speed bound lets the ice gain.
- An anchor that is doubted, loose or long unheard counts as further away. The one sound receiver on fast ice was left out for outrunning the mesh, and stakes beside it were 4.5 m off and usable (83% coverage).

| attempt | what went wrong |
| --- | --- |
| the move alone | no cover for a surge's start: errors of 1.5 times the region |
| the interpolated velocity, for the anchors' | it includes receivers that are left out |
| results' strain at 2.4 times chance, not 2 | a surge at 0.5 m a round fell to 75% |
| held for two looks, at its fitted size | three false alarms in 1,600 tests widened a whole survey for 20 rounds |
| held for three rounds | 73 and 83%, between the end of the word and the start of the move |
| a third stake must agree | kept where the ice moves under 0.3 m a round. Above that there is no time, and the unseen part grows with the round instead |
| the receivers' velocities, for their move | they follow a cold start or a surge late, so plain flow passed for 2 m of shear. Two tests of bad receivers fell to 55% usable |
| every faint word heeded | chance closed a sixth of those surveys now and then |
| no word under 1.8 m heeded | surges fell to 82 and 87% |
| **and a stake whose results bear out a word doubles its own; two such will do** | those are 83 and 98% |
| no unseen turn from one dead receiver of six | no gain |

**Tests.** `test_lively_ice.py`: `test_regions_hold_the_start_of_a_surge...` (two lengths of round), `test_a_valley_with_receivers_on_its_ice...` and `test_a_receiver_that_is_blamed_for_outrunning...`.

**Result**, before the last five rows, on seeds that were not used to fit it: no breach of `honest` in 29 surveys of banks, surges, valleys and long waits. The worst round of six surges had 93%; of the seeds used in fitting, 90%.
Valleys, plugs and fault lines with receivers on the ice have open shares of 0.77 to 0.94.

**A middle that is already well off.** On one layout, over a metre off before the surge, coverage still fell to 83%. The margins spoke 10 rounds into the surge, with a word of 2.4 m. It took 4 more rounds
to reach the middle, and had faded to between 0.8 and 1.5 m on the way, so for another 3 it passed for chance. The stakes that trail most are the ones that hear last and least.

- A word under 1.8 m is now heeded in proportion.
- Beyond 1.6 hops from an anchor, the unseen shear includes what the ice can do while word travels the rest, up to 2.2 m in all.

| surges at 0.17 m a round | worst round before | after | open share before | after |
| --- | --- | --- | --- | --- |
| that layout | 83% | 98% | 0.77 | 0.77 |
| 12 fresh layouts of its kind | 97% | 97% | 0.712 | 0.699 |
| 6 valleys half as wide again | 92% | 97% | 0.368 | 0.347 |

The test is `test_regions_hold_the_start_of_a_surge_where_the_middle_is_already_well_off`.
It costs most where long rounds meet far receivers. The tutorial's season of 300 stakes, at 0.25 m a round, falls from an open share of 0.870 to 0.765, all for the second change.
A survey whose receiver dies before a surge dips to 0.78 for some rounds, where it had 0.90.

**Beside a receiver.** An independent tester (a model) then ran a steady shear of 22 m a day with hourly rounds and receivers on the ice. Coverage fell to 83 to 90% on two seeds of three.
Stakes 40 m from a receiver were 6 m off with a reach of 5 m. Their own move against the anchors showed the lag, but it was scaled down for their nearness, though it falls to nothing at an anchor by itself.
That discount now fades as the bound nears a metre a round. Four seeds have 96 to 98%, and an open share of 0.10, from 0.12. The test is `test_regions_beside_a_receiver_hold_ice...`.

**Cost.** Where the bound allows over 0.25 m a round, stakes beyond 1.6 radio ranges from a receiver allow for 0.8 of the rest. At the default bound with six-hour rounds, a slow survey of 120 stakes
ends with a median reach of 4.5 m where it had 4.1, and 70% usable. Such a survey should state a lower bound.

**What cannot be given back.** The tutorial's season has that setting, and 0.7.0 gave it a reach of 2.9 m. Its 1.5 m² of variance are 0.4 for fixes that are two rounds old, 0.4 for the images and 0.6 or more for unseen shear.
Ice within that bound can move 1.7 m between a fix and its use. At only 0.5 m a round, a surge put stakes 4.4 m off within eight rounds, and the first ranges that show it are all that a stake could go by.
Taking the bound out of the images' variance gave 4.55 m for 4.8, and I left it in. So the tutorial states its bound.

For the same reason `test_stakes_that_restart_after_their_ice_slipped...` regains nine tenths of the usable share before the fault, and its floor of 0.9 is an expected failure: its far end is two hops beyond the last receiver, at 0.3 m a round.

**A strong surge, one hop from the banks.** An independent tester (a model) surged a valley of 63 stakes to twenty times its speed, with rounds of half an hour, and one of six surveys fell to 87%.
On that layout 4 of 12 fresh seeds broke `honest`, and narrower valleys did far worse. The stakes that missed stand one or two rows from the receivers on the banks.
They heard a word of 5 m or more some four rounds before they missed, but `Lag.update` scaled it by the cube of their hops. Their true lag is in proportion to the hops: 2.7 m at half a hop, and 4.6 m at one.

Where the bound allows over 0.3 m a round, that power now falls from 3 to 1 as the word grows from 1.8 m to 3.6 m. Other surveys, such as `frostmark` and the tutorial's, are unchanged bit for bit.

| attempt | what went wrong |
| --- | --- |
| any word counts at least as much as a round's move in metres | 98% in the surge, but chance words left only the GPS stakes usable, on some seeds before it began |
| a loud word's power falls to 1.5 | half the cost, but one survey fell to 88.6%, and single stakes stayed outside for ten rounds |

| surges between banks | runs | worst round before | after | open share before | after |
| --- | --- | --- | --- | --- | --- |
| the tester's layout, two of its bad seeds | 2 | 82.5% | 98.4% | 0.65 | 0.58 |
| 7 rows, 0.5 m a round | 4 | 77% | 97% | 0.72 | 0.65 |
| 9 rows, 0.8 m a round | 4 | 80% | 96% | 0.55 | 0.52 |
| 6 rows, 0.7 m a round | 2 | 60% | 90% | 0.77 | 0.72 |
| 7 rows, 1 m a round | 2 | 69% | 91% | 0.58 | 0.57 |

On 12 more seeds of 6 rows, at 0.5 to 2 m a round, the worst round had 90%. That is no margin: it comes two or three rounds into the surge, before any word, so some surveys of 30 stakes will still dip below it.
A steady shear of 0.3 m a round also makes loud words. Three such valleys fell from an open share of 0.63 to 0.49. A calm survey with six-hour rounds lost nothing.
The test is `test_regions_beside_a_receiver_hold_ice...[strong-surge]`.
