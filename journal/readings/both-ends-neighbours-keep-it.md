# Both ends' neighbours keep a reading

Entry: D7, K108

**Problem.** With [overheard copies](overheard-copies.md), three deaths among 90 stakes and a wipe of their neighbours still lost 11, 10 and 37 readings on three seeds. And a stake whose refills were late could take readings with it.

**Cause.** I listed each lost reading with the surviving neighbours of its ends. In 53 of 58, the asker had one such neighbour or none, while the other end mostly had two to five.
Only the asker's neighbours hear an offer, so a reading's copies all lay round one end. That is D7's trigger too: all neighbours of a stake are wiped, and then the stake. Nearly all the losses were at the survey's edge.

| option | verdict |
| --- | --- |
| Size all logs for 75% loss | It takes two thirds of their room, and a worse loss beats it. It does nothing for wipes that come together. |
| Spread copies again after a wipe | Not built. The readings are gone by then. |
| Pass every reading on for two hops | Not built. About 30 stakes would store each, and overhearing already costs a sixth of the CPU. |
| **The other end says the reading too, and an end with under six neighbours has it passed on** | Built, with the record that a missing peer's log already uses. |

A stake waits three rounds, so that readings share a frame, and up to 90 while it seeks its place, so that the cold start keeps its bytes. It also waits while any reading of its own is unanswered.

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| readings lost, of about 1,550, before | 11 | 10 | 37 | 29 | 3 | 1 |
| with a wait of 45 rounds while it seeks its place | 1 | 0 | 2 | 0 | 0 | 0 |
| **with 90, as built** | 3 | 0 | 3 | 0 | 0 | 0 |

Seeds 4 to 6 were fresh. On those three, in the middle row, bytes rose by 2 to 5%, rows on disks by about half, and the open share did not change. CPU was not measured on a quiet machine.

With collisions, one more seed lost 0 in place of 5, at an open share of 0.888 against 0.891. At 1,800 bytes an hour it lost 0 in place of 2, but the open share fell from 0.336 to 0.223.
I first had such a stake wait until it could have sent 6,000 bytes. That run then opened 0.324, but at 900 bytes an hour a survey still had only a quarter of its stakes usable in round 600, where all had been.
**So nothing is retold on a scarce radio, or over links that refute their data sheet.** There a reading has only its overheard copies, as before.

A stake that seeks its place first waited 45 rounds. A loss of 90% from round 30 on was not yet measured by then, and the usable share fell to 0.88, where a test asks 0.9. With 90 rounds that test passes, but it also ends in round 90, so it shows only that the first hour is spared.
Its second draw gives 0.84 with no retelling at all.

A reading could also be retold after a crew had taken it, and then be collected again. A collection now ends that, and a stake does not keep again the last 64 copies that it handed over.

**What failed first.** Thin ends said each reading as often as a lost stake's spares, up to ten times, and each end stored the other's telling. Eight of the ledger's tests failed, mostly on bytes, commits and memory.
They pass unchanged now that an end ignores its own link's readings, says them three times at most, and lets its offers go first.

**What is left.** The six readings that are still lost were all taken before round 70, when the deaths came, so they were probably still waiting to be retold. Some such window, or some larger wipe, beats any number of copies. But the window's length is a choice, made here for the cold start's bytes.

A refill can still be late. In the test of that, a hub owes four stakes about 2,170 bytes, and 50 rounds of its budget deliver about 1,800 at 70% loss. The readings were acknowledged at 30% loss, when nothing showed what was to come.
But it no longer loses readings, unless they were not retold, or the survey has no stake beyond the hub's neighbours.

**Tests:** `test_a_stakes_readings_outlast_the_loss_of_its_disk_and_all_its_neighbours_at_once` and `test_in_a_single_file_each_reading_is_kept_two_stakes_beyond_either_end`.
