# How long to hold a slip, and what is none

[The word of a slip](a-slip-too-small-to-be-a-move.md) made two kinds of survey miss `recovery`. One is fixed, and the other has a patch that is not enough.

## A step in all radios

In `test_the_survey_recovers_in_time`, every range is 4 m short for 30 rounds. It missed in 8 draws of 8, where 0.10.0 misses in 3.

I had blamed the end of the fault, but it was the onset. A stake told of a slip once two links had stepped and any one held. In each of the four draws that I traced, seven or eight links had stepped alike, and the stake's own vote had blamed its radio.
The one link that held had begun its trend after the step, or its result was from just before the fault. A single stake's word then widened the whole survey for two hours.

| form | draws that miss | false words |
| --- | --- | --- |
| before | 8 of 8 | in all three that were looked at |
| a link holds only if its trend began before the vote | 3 of 8 | 1 of 8 |
| **steps that the vote has put down to a radio are no slip** | 2 of 12 | 0 of 12 |

The two misses that are left have no word of a slip. A real rim's corner could blame its radio too, and the word then comes from the rest of the rim. The tests of slips pass as before.

## Two hours are longer than the error lasts

Regions hold a slip whole for 30 rounds, and let it go by round 120. I ran 15 slips of 2.5 to 3.8 m with that hold switched off, on the grounds of `benchmarks.slips`.

| ground | surveys | last round after the slip with under 90% covered |
| --- | --- | --- |
| mains, and a strip | 5 | 8 to 13 |
| batteries | 4 | 9 to 22 |
| a strip whose banks are paused for 30 rounds | 2 | 11 and 38 |
| hourly fixes | 2 | none, and 29 |
| a block without receivers | 2 | none |

The block's median error was 1.1 m or less by round 60 in all of them. So an hour would do. But seven of the 15 missed `recovery` by their error even with no hold.

`short-slips.patch` in `benchmarks/tradeoffs/patches` holds a slip for 20 rounds from when its word came, or for a fix's interval and ten rounds. It then lets go over 30.
In eleven of those surveys no stake was outside its region after round 11, but for the paused one. On the two that were run both ways, the reach in round 80 was 2.6 and 2.6 m, where it had been 3.4 and 3.9. Only two of the eleven kept `recovery`.

**It is not in the stake.** In most of the others the reach was still 4 m or more in round 60. From reading the code, a rim renews its word after 30 rounds while its vote is still open.
Ending that renewal would leave a second slip along the same rim to the receivers, since a vote keeps only a link's first step. The long hold covers such a slip today. That needs weighing first, and so does a block of some hundred stakes.
