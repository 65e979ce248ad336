# A second reading before 0.11.0

An independent reader (a model), who wrote none of these changes, judged the ten entries that [the last reading](a-second-reading-after-bookings-and-sweeps.md) left behind the gate.
It also read every changed and removed line of the tests and checkers from 0487c55c to 86dd127a. Five entries leave and five stay, all narrower, and four are new. So **the gate stays shut.**
The tests hide no unsafe map or lost reading that I could find. But one assertion of safety that used to pass is now an expected failure, and a dozen tests record regressions.

## Rows that leave the gate

| rows | why |
| --- | --- |
| the office's cut link | Fixed. At first, news of a step closed only its two ends' discs, and I found 5 to 6 m of three long links clear. None of them is now. |
| R43 | Fixed, on staged data. A line is still measured where the data sheet understates the slope. |
| R44 | Fixed. On eight fresh seeds, the worst coverage was 96%. |
| the maps after an outage | Fixed. Both waits end by a timer. If ranging stays out for longer, the gap is left to a late `cut`, which is a known issue. |
| a slip of 2.5 m | Fixed from the first evidence on, and the rest is agreed. In three fresh surveys, coverage was under 90% for the first five to eight rounds, and fell as low as 62%. At first the stakes have the inputs of a calm run, and regions that always held this slip would miss a larger one. |

I saw the tests of R43, the outages and the slip fail on the source of 3fbb0840.

**I first let R23 leave too, and was wrong.** Its empty disks are fixed: I wiped a gap's district twice on a fresh seed, and the office never showed the gap again.
But I had not tried old disks, and an independent tester (a model) then found a route over a gap with them.

## Changes that I rejected

| change | why | now |
| --- | --- | --- |
| `instruments_too_break_no_promise[2]` got a rate. | A trial catches its run's exception, so a crash was only a miss. I made three draws of four crash, and got an expected failure. Two older rates in that file had the same hole. | Only `recovery` may be missed, and my crash fails the test. |
| `a_time_at_the_edge_of_the_tolerance` strikes another stake. | The fault was moved to get past a failure, though 0.10.0 missed no draw of eight. Neither form catches its bug: without the slew, both give the same reach to eight digits. | Both stakes are judged, and the first one's looseness is a known issue. A new unit fails without the slew. |
| `share_an_offset_mislead_nobody_on_fast_and_thin_ground[4]` is an expected failure. | A stake is 14 m off for nine rounds. Three draws of six miss and two break `honest`, where 3fbb0840 missed none of four. The rule is to fix such a bug. | It stands as an open bug, with its seed and limit. It is no replacement. |

## The checkers

| checker | verdict |
| --- | --- |
| `check` | Unchanged. The record has two more causes, and its reader one more table. |
| The audit | Accepted. It now reads a killed host's last rows, and no longer crashes on a handheld. It is looser in one place: `readings` may doubt hosts whose folders are copies of a lost rack's, and only the first names of a long list are compared. Every reading that those hosts acknowledged is still looked for. |

## Other changes to tests

| change | verdict |
| --- | --- |
| The rates of `random_faults[1]`, `dead_links_lose_nobody`, `small frames and budget`, `one_stake_that_is_moved_or_misreads`, `tight_net_maps` and `a_listener_of_a_crowd` | These are honest records of regressions, and not replacements that are as strict. None excuses an unsafe map, or a promise other than `recovery`. The last misses only its trigger, but now in six draws of eight, so it tests little. |
| The rates of `the_survey_recovers_in_time`, `halves_that_slid` and `back_within_25_rounds` | The same, but each may now miss in every draw. So nothing shows when it gets worse, or is mended. The first is a cost of the slip's fix. The tight net's two tests run no `check`, and would count a stake outside its region as a miss. |
| The marks of `instruments_too[100003]` and of the vigil on batteries | They went because four draws pass, and the vigil's known issue went too. Nobody has shown what mended them. |
| `two_stakes_that_are_replanted_at_once` and `no_reading_of_it_can_be_stored[2]` | Both were marked, and then fixed. They are as strict as before, and the second has lost its rate. |
| The rehearsal's two waits | Accepted. It waits for a killed air to end, and for a line of the log that it used to demand at once. |
| `stakes_hold_only_their_own_files` | Accepted, but looser. It passes over a file that is open for under 0.3 s, which one look would seldom have caught. Every socket still counts. |
| The devices' shared clock | Accepted. The assertions and deadlines stand, in the survey's time. No test now shows real devices that are short of CPU, or that load more slowly than `air` allows. |
| The limit for a hang | Accepted. It is an hour, where it was 20 minutes, and is no test's deadline. The new order of the tests leaves none out. |
| `one_off_field_log` | Accepted. Its host runs in lockstep and is launched in time, and its assertions stand. |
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

I ran the cases named here, and took every other count from its author. Of the tests on real processes I ran only `test_dozen`, and I ran none of the newest rates.
I read wholly new tests only where they settle a row. I did not read the changes to the radio's pacing or to the hosts' relays, nor judge known issues that are older than 3fbb0840 and were not in the last reading's table.

## Rows that are still behind the gate

| rows | what is left | the simplest design |
| --- | --- | --- |
| D7, K108 | An end with under six neighbours still waits to have its readings passed on, after a restart and on a scarce radio. Seeds 2 and 3 of `benchmarks.overhearing wipe-scarce` lose 3 and 9 readings. | Do not wait. With only that change they lost 0 and 1, for 0.02 to 0.03 of the open share. It also takes a scarce radio's test under its limit, so it is a patch. |
| R23 | If both banks of a gap go back to disks that are older than the links across it, handhelds and the office show the gap for good. | Count any restart as a possible wipe. That patch is not weighed. |
| R36 | By default a handheld shows a crevasse of under 0.5 m that the office has listed. That clearance needs no office is a decision, and not a limit. | `needs_office`, with the office's bars sent by radio. |
| R16, R20 | Planned necks are fixed. A neck or weak district that deaths or obstacles leave is clear on a handheld without the office's file. | The same. |
| a logged row | Empty and old disks are fixed. It still becomes two readings if all that have a copy are silent for 20 rounds, on three seeds of three. | Name a logged reading by its link and time, whichever end asked. |
| new | Unproven receivers that share an offset mislead stakes on thin ground, and can break `honest`. | It is not traced. Give no place from unproven receivers where stakes have few links. |
| new | A handheld can show the ground of a crowd's listener that has no place. | Let neighbours report stakes without a place, as they do silent ones. |
| new | It can show an unusable stake's ground for a few rounds too long, if the stake that draws it has never heard that one. | Report such a stake in the next word, and not in one of eight. |
| new | In one season, a crevasse of 1.1 m left the list on day 80, and another got its id. Its ground stayed barred. | It is not traced. Keep a listed crevasse and its id until its own links, or a crew, show that it has closed. |
