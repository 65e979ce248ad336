# A roll of neighbours

Entry: new

**Problem.** A cell is shown if any one stake calls it clear, so the stake that knows least decides. One that had never heard a neighbour, over a dead link or one that carries one way, drew over it. That had two known forms.

- The neighbour failed, and its ground stayed for a few rounds too long. Others reported it only once it was silent or unusable, and in one word of eight.
- It was [a crowd's listener](a-listener-that-no-drawer-knew.md) that had never had a place, so nobody could report it.

The ignorance is common. On `frostmark-field`'s radio, about 4% of the stakes that its neighbours name near a drawer are unknown to it.

**Design.** A drawer learns of a stake while that stake is still sound, and then treats it like any other whose word it lacks: it leaves its cells to those who hear it.

- A stake's *roll* names its nearest stake in each of six sectors, in two bytes each. With six, every stake is named by its own nearest neighbour, even beside a crowd, and on plain ground by about five.
- It goes with the stake's place: in its first three words, in one of eight, and whenever it has a new member.
- A stake within 0.8 ranges is no corner until its roll has come. So a lost roll closes ground.
- A roll also has the tags of up to two stakes that its sender knows no place of. If one of its six nearest names such a stake that it has never heard, a drawer draws nothing, as if it had heard the hello itself.

The reports are deleted.

## Options

| option | why not |
| --- | --- |
| Report a failed stake in the next word. | The witness must hear of the failure, and the drawer the witness, while the drawer's last word lives for all the time that news may take. It is always a sweep or two late. |
| Every stake marks the cells that it withholds. | It is as late, and costs bytes in every word. |
| Mark the cells that have a stake. | Two stakes can share a cell. |
| Name the nearest few. | A tight group then names only itself, and not a lone stake beside it. |
| Heed any neighbour's word of a stake without a place. | Each such stake would close two hops round it. |

None of those was run. The next ones were, on the words of one trip through 155 stakes with that radio, batteries and 5% dead. Every word was drawn by each rule.

| rule | cells that any stake drew |
| --- | --- |
| no roll | 2,494 |
| every corner needs its roll | 2,370 |
| only those within 0.8 ranges do | 2,458 |
| **that, and no drawing over the stakes that rolls name** | 2,359 |
| the same, if rolls gave places exactly | 2,360 |

I expected the coarse places to be the loss, and they cost nothing. The last 4% is the fault itself: cells that were drawn though a stake in them had not vouched to that drawer in that sweep.
Beside a net of 70, the stakes without a place cost a further 5% of the cells (one run).

## Cost

These are strips of 1,600 by 315 m with about 250 stakes, that radio, batteries and 5% dead. Two teams drive each at 30 km/h, in rounds 105 and 160. Each seed was run once for each row.

| | ahead share of the first team | of the second | both |
| --- | --- | --- | --- |
| before, seven seeds | 0.77 | 0.90 | 0.84 |
| the roll alone | 0.68 | 0.84 | 0.76 |
| with [the necks](necks-by-radio.md) | 0.69 | 0.87 | 0.78 |
| before, all eight | 0.76 | 0.90 | 0.83 |
| **with both** | 0.69 | 0.88 | 0.79 |

The loss is 0.04 to 0.08, with a standard error of 0.02. The necks cannot gain ground, so the third row's gain is chance. The open share went from 0.779 to 0.776.
With a net of 70 stakes beside the route, the ahead share fell further: from 0.68 to 0.58, on three seeds.

Rolls are 4 to 6% of the words' bytes. On two seeds I sent them and let nobody read them: 0.93 became 0.86, and 0.80 when they were read. So the bytes are about half of the cost, and the first team pays most, since its survey is still busy.
Rolls could ride in the frames that tell a stake's place off duty, and be kept until they change. That should win the bytes back, and is not built.

## What is left

- A stake is still drawn over if neither the drawer nor any stake whose roll it has knows of it.
- A roll has only two stakes without a place at a time. If a witness has more, and the drawer knows the places of just those, it learns of the rest in later rolls.
- I could not force the listener's case among whole stakes again. In three crowds of 64, neither the old code nor the new drew any ground.

**Tests.** `tests/stake/hazard_map/test_unheard_stakes.py`, whose three cases fail without the roll; `test_roll.py`; and `test_a_stake_that_missed_a_listeners_hellos_learns_of_it_from_its_nearest_neighbours`.
