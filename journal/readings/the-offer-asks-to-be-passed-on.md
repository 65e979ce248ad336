# The offer asks to be passed on

Entry: D7, K108

**Problem.** An end with under six neighbours, a *thin* end, had its readings passed on by [saying each twice more](the-answer-quotes-the-offer.md), as a spare.
That waited ten rounds after a restart, and through a scarce radio's cold start. The reading was acknowledged meanwhile, and a restart forgot it. Seeds 2 and 3 of `benchmarks.overhearing wipe-scarce` lost 3 and 9 readings.

## What is promised, and what was lost

`durable` needs two copies, one at each end, and no reading is acknowledged before both are synced. It exempts a reading whose two ends both lose their disks under 50 connected rounds apart.
In this benchmark they lose them 20 rounds apart, or at once, so `check` holds on every run below. The further copies go beyond the promise.

I listed who had ever held each of those twelve readings. Each was on four to seven disks in one corner, and the faults took all of them. One had seven neighbours at each end, so it was not thin at all.

## Options

| option | verdict |
| --- | --- |
| Acknowledge only once k disks have said that they hold it | Not built. A wipe of those k disks still loses it. This benchmark destroys 15, so k would be 16, where a stake has about 8 neighbours. A survey of under 16 stakes would acknowledge nothing, and no reading is used before it is acknowledged. |
| The end says it again without waiting | The reader's design, which was a patch. It mended only the scarce radio's wait. A restart still cancelled the telling, and the end paid 50 bytes for each reading. |
| **One byte asks the hearers to pass it on** | Built. |

A thin end puts that byte ahead of its offers, quotes and echoes. A stake that keeps such a reading says it once, as a spare, unless it hears another do so first.
So the frames that acknowledge a reading also ask for all its copies. The end has nothing left to do, to wait for, or to forget.

No design makes this loss impossible, since some wipe beats any number of copies. What is gone is the wait before they are asked for.
The copies themselves are not sure, since nobody answers a quote or a spare. An independent tester (a model) wiped four stakes at the end of a strip two stakes wide, at 1,800 bytes an hour. That took 4 of 128 readings, up to 42 rounds old, both before and after this change.
So the second reader keeps this row, narrower: the end could ask until it hears its reading passed on. That is not built.

## Figures

`python -m benchmarks.overhearing`. Each run acknowledges 1,200 to 1,600 readings.

| ground | seeds | lost, before | lost, after | open share, before | after |
| --- | --- | --- | --- | --- | --- |
| `wipe-scarce` | 1 to 9 | 0, 3, 9, 2, 0, 0, 0, 0, 0 | 0, 0, 0, 1, 0, 0, 0, 0, 0 | 0.241 | 0.209 |
| `wipe` | 1 to 3 | 0, 0, 2 | 0, 0, 0 | 0.956 | 0.960 |
| `wipe-collisions` | 1 to 9 | 0, 0, 1, 1, 0, 0, 0, 0, 0 | 0, 0, 6, 1, 0, 0, 0, 0, 0 | 0.895 | 0.897 |

**Seed 3 with collisions got worse.** Its six are in the same corner. Two have no thin end, and four were acknowledged two or three rounds before the wipe.

**A scarce radio's cold start pays** 0.03 of its open share in those 150 rounds. I had expected a third of the patch's cost, but on seeds 1 to 3 both give 0.190. The bytes are mostly the neighbours', and those are the copies themselves.
On seed 2 the first version passed readings on 420 times, which is about 3% of all bytes. Three in ten of those had no thin end, but one that had yet to hear six neighbours. That errs on the safe side, so it stays.

The first version used the spares' queue, which asks for a frame of its own and 64 bytes of room. That gave 0.176 on seeds 1 to 3. Now a reading rides in the next frame, and is worth its own after two rounds. Never making it worth one gave the same figures on the scarce radio.

The `small budget` case of `test_an_unusual_data_sheet_still_maps_the_survey` passes. It misses in two draws of six, where it missed in one.

## Submissions

`b` still says each submission again, and that may still wait, since its neighbours have had the echo by then. It now does so once, where it did twice, so they get two chances at it, as at a measured reading.
With twice, three seeds of `test_only_losing_both_disks_within_50_rounds_loses_a_reading` were still talking 50 rounds after their last fault. I first blamed the new byte, and then the passing on, but 24 fresh seeds showed that neither slows a refill. The tail was those tellings.

| on 38 seeds with sections of 40 bytes | mean rounds until all are quiet | seeds over 50 |
| --- | --- | --- |
| before | 39 | 3 |
| passed on, and said twice | 35 | 5 |
| **passed on, and said once** | 29 | 1 |

**Test.** `test_the_frames_that_acknowledge_a_thin_ends_reading_also_have_it_passed_on`.

**One mix of random faults now misses `recovery`.** `test_random_faults_of_instruments_too_break_no_promise[1]` misses in three draws of four, with a median error of 0.86 to 0.87 m against limits of 0.73 to 0.78. It misses in none of four on 0.10.0.
Two of those three draws passed on the stake as it was just before this change. Two districts go back to old disks in that mix. `known_misses` records that.

## Four tests that missed `recovery`

I compared each with the stake as it was just before this change, and with the passing on switched off. They have no one cause.

| test | 0.10.0 misses | just before | now | what I found |
| --- | --- | --- | --- | --- |
| `instruments_too[100003]` | 4 of 4 | 0 of 3 | 2 of 4 | **A real cost.** All stakes restart four times, and each then asks to be passed on until it has heard six others. That is 9 kB in 40 rounds. The map is back in rounds 115 and 112, and in 110 and 107 without the passing on, though one draw misses even then. |
| `instruments_too[1]` | 0 of 4 | 1 of 7 | 3 of 7 | Probably luck. After its last faults the error climbs from about 0.62 to 0.77 m before the change too, and to 0.84 without the passing on. On draws 4 to 6 it ends at 0.77 m before, and 0.74 m now. |
| `instruments_too[100002]` | 1 of 4 | 0 of 3 | 3 of 4 | Not traced. Draw 0 misses by 2 cm. |
| `wiped_crowd[414]` | 5 of 8 | not run | 6 of 8 | Luck. In draw 0 no byte is passed on. |

The first is the price of not waiting after a restart. A stake that kept its disk could count its logs' peers as neighbours, which would spare most of it. That is not built.
