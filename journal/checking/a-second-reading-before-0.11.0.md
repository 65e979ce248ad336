# A second reading before 0.11.0

An independent reader (a model), who wrote none of these changes, judged the ten entries that [the last reading](a-second-reading-after-bookings-and-sweeps.md) left behind the gate.
It also read every changed and removed line of the tests and checkers from 0487c55c to 293db197. Five entries leave and five stay, all narrower, and two are new. So **the gate stays shut.**
I found no edit that hides an unsafe map or a lost reading.

## Rows that leave the gate

| rows | why |
| --- | --- |
| R23 | Fixed. I also wiped a gap's district twice, on a fresh seed. From the first wipe on, the office never showed the gap, and it ended with 3.4 of its 7.1 ha. |
| R43 | Fixed, on staged data. A line is still measured where the data sheet understates the slope. |
| R44 | Fixed. On eight fresh seeds, the worst coverage was 96%. |
| the maps after an outage | Fixed. Both waits end by a timer. If ranging stays out for longer, the gap is left to a late `cut`, which is a known issue. |
| a slip of 2.5 m | Fixed from the first evidence on, and the rest is agreed. In three fresh surveys, coverage was under 90% for the first five to eight rounds, and fell as low as 62%. At first the stakes have the inputs of a calm run, and regions that always held this slip would miss a larger one. |

I ran a test of each on the source of 3fbb0840, but for R44, and saw it fail.

## Changes that I rejected

| change | why | now |
| --- | --- | --- |
| `instruments_too_break_no_promise[2]` got a rate. | A trial catches its run's exception, so a crash was only a miss. I made three draws of four crash, and got an expected failure. Two older rates in that file had the same hole. | Open. |
| `a_time_at_the_edge_of_the_tolerance` strikes another stake. | The fault was moved to get past a failure, though 0.10.0 missed no draw of eight. Neither form catches its bug: without the slew, both give the same reach to eight digits. | Open. |

## The checkers

| checker | verdict |
| --- | --- |
| `check` | Unchanged. The record has two more causes, and its reader one more table. |
| The audit | Accepted, but looser, and its author did not list the edit. `readings` may now doubt hosts whose folders are copies of a lost rack's. The audit still looks for every reading that they acknowledged. It sees only the first names of a long list. |

## Other changes to tests

| change | verdict |
| --- | --- |
| `instruments_too[100003]`, `dead_links_lose_nobody` and `a_listener_of_a_crowd` | These are honest records of regressions, and not replacements that are as strict. None excuses an unsafe map, a `lost` alarm or a promise other than `recovery`. The last misses only its trigger. |
| `two_stakes_that_are_replanted_at_once` and `no_reading_of_it_can_be_stored[2]` | Both were marked, and then fixed. They are as strict as before, and the second has lost its rate. |
| The rehearsal's two waits | Accepted. It waits for a killed air to end, and for a line of the log that it used to demand at once. |
| `stakes_hold_only_their_own_files` | Accepted, but looser. It passes over a file that is open for under 0.3 s, which one look would seldom have caught. Every socket still counts. |
| The devices' shared clock | Accepted. The assertions and deadlines stand, in the survey's time. No test now shows real devices that are short of CPU, or that load more slowly than `air` allows. |
| `test_dozen` begins 900 s into its survey. | Accepted. I ran it from 0 s too, and it passed. It now allows no line to be cut short. |
| `timeout_once_told` | Accepted. Each client still makes one call, and must end with the right cause. How soon a host names that cause is no longer judged. |
| `other_end_is_long_lost` and `answered_as_its_host_died` | Accepted. They wait for the readings, and their last assertions stand. The first has lost its 30 rounds, and its hosts no longer notice a silence. |
| `a_power_cut_that_spoils_32_kib` | Accepted, and stricter, since it now makes sure of its trigger. |
| The ledger's units | Accepted as a reversal. They take the same acknowledgements after the answer is composed, and one now also demands that none comes sooner. |
| `handed_out_again_to_an_empty_disk` | Accepted, and stricter. Its excuse is gone, and its four seeds include the old one. |
| `a_silent_district_is_barred_once_its_rim_is_cut` | Accepted. Its staged record had a hole, which is now read as a pause. Its assertions stand. |
| `damaged_and_foreign_frames` | Accepted. The relay drops a bad frame of its own without a count, as the map and the uplink do. |
| Four expected failures that went with their bugs | Accepted. Their seeds, faults and limits stand. |

## Not checked

I ran the cases named here, and took every other count from its author. Of the tests on real processes I ran only `test_dozen`.
I read wholly new tests only where they settle a row. I did not read the changes to the radio's pacing or to the hosts' relays, nor judge known issues that are older than 3fbb0840 and were not in the last reading's table.

## Rows that are still behind the gate

| rows | what is left | the simplest design |
| --- | --- | --- |
| D7, K108 | An end with under six neighbours still waits to have its readings passed on, after a restart and on a scarce radio. Seeds 2 and 3 of `benchmarks.overhearing wipe-scarce` lose 3 and 9 readings. | Do not wait. With only that change they lost 0 and 1, and 0.02 to 0.03 of the open share. |
| new | A logged row still becomes two readings if both ends come back on old disks. With five of nine stakes restored, it did on three seeds of three. | Give rows back after any restart. |
| R36 | By default a handheld shows a crevasse of under 0.5 m that the office has listed. That clearance needs no office is a decision, and not a limit. | `needs_office`, with the office's bars sent by radio. |
| R16, R20 | A neck or weak district that deaths or obstacles leave is clear on a handheld without the office's file. | The same. |
| new | After a step in one link, the office closes only its ends' discs until a standing comes. Of three links of 87 to 88 m, 5 to 6 m stayed clear. | Close the link between two stakes that both have news. |
| new | A handheld can show the ground of a crowd's listener, or of an unusable stake, which the stake that draws it has never heard. | Let a neighbour's word take cells away, where it has heard a stake that does not vouch. |
