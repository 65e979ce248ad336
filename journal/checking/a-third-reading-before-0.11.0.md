# A third reading before 0.11.0

An independent reader (a model), who wrote none of these changes, judged the ten entries that [the last reading](a-second-reading-before-0.11.0.md) and a full run left behind the gate.
It also read every changed and removed line of the tests, rates and checkers from 47a19408 to 74284476. Four entries leave and six stay, four of them narrower. So **the gate stays shut.**
The changes to tests hide no unsafe map or lost reading that I could find. I rejected two, and both were mended. Six new rates record regressions.

## Rows that leave the gate

"Before" is the source of 47a19408. I saw each row's test fail there, except that the logged row's cannot be called there.

| rows | what I tried that the author had not | before | now |
| --- | --- | --- | --- |
| a logged row | Two wipes in turn, with the bystanders silent for 100 rounds, or with the ends three rounds apart; seeds 9311 and 9312 | two or three readings of a row, in 4 runs of 4 | one |
| receivers that share an offset | Five other offsets of 11 to 16 m, on the three layouts that had misled | 4 runs of 5 mislead, for 8 to 84 stake-rounds | none |
| a listener without a place | Five of its six neighbours never hear it; seed 9301 | shown in 34 rounds of 35 | in none |
| a crevasse's id | `crevasse_pairs --seed 9341 --seeds 8` | one leaves the list in 4 seasons, and an id passes in 2 | in none |

Six fresh layouts with a shared offset misled nobody either. That says little, since the three that I ran on the old source did not mislead there.
Three stakes without a place, side by side, were likewise safe on both sources. Beside stakes without a place, the handheld now shows 26 and 35 of the other stakes, where it showed 43 and 54.

## Rows that were claimed, and stay

**I first let two more leave, and was wrong.** An independent tester (a model) then broke both, and I repeated its runs.

- **D7 and K108.** The wait is gone, and its test fails on the old source. `overhearing wipe-scarce` lost nothing on its old seed 3, or on 9321 to 9323, so I agreed that the rest was a limit. But the old source lost nothing on the two of those that I ran, and I had tried only the author's ground.
  A reading is passed on once, and nobody answers. On a strip two stakes wide, a wipe of four took 4 readings of 128, up to 42 rounds old. `durable` exempts them, but asking again is a design, and one of those had an end with two neighbours left.
  The change also has a price: on seeds 9322 and 9323, the scarce radio's open share fell from 0.25 to 0.18 and from 0.18 to 0.14.
- **An unusable stake that is shown too long.** It is fixed for a stake that was once sound, and its tests fail on the old source. I wiped the neighbours that never hear such a stake, 11 rounds before it died. The old source showed it for ten more rounds, and the new for none.
  But on batteries whose frames collide, a stake that was planted late and had no place was shown for a round too long, and `check` called that handheld unsafe. The tester also saw that with no fault.

**R20 was called fixed, and its test passed by luck.** Two deaths leave a neck of three links. On that seed one of the three happened to be dead.
With no dead links, the same survey showed the neck in nearly every round, and so did two fresh seeds of four. Each end misses the dead stake that was its peer, but counts a chain through the other, which its neighbour's list names for 40 hours.

**R23's finds are fixed, but not its kind.** Five variants were safe on seed 9302: old disks twice and then a power cut, one bank restored two or four rounds after the other, a gap that was seen before the restore, and an outage of one round.
But a hole of ten minutes or less is ignored. I parted the banks until 520 s, restored both at 1,000 s for 20 s, and moved one by 3 m meanwhile. On seed 9304 the office then showed up to all 150 m of the gap, and the handheld 68 m, until the run ended.
Three other runs with such young copies were safe. The author had listed this among the limits of any design. Closing the ground avoids it, so it is now a known issue.

**R16 and R36 were argued, and I do not agree.** For R16, the contract only excuses campaigns from drawing such a fault. The office closes such ground, so a design exists. For R36, `needs_office` is one.

## Changes that I rejected

| change | why | now |
| --- | --- | --- |
| The hosts' double ranged only in the first 240 wakes of a life. | That is a minute by the wall clock. It ended the load of every longer fault test, and gave `answered_as_its_host_died` a new deadline: with a pause of 70 s its host never died. | It ranges for good, and seldom once half full. Four fast runs on one machine end their ranging by a fault, and wait for no measured reading. |
| The test of a neck that deaths leave | It passed only while a link was dead. | No link is dead in it, and it is an expected failure. |

## The checkers

`check` changed in one place. With a field log, it counts a result against the end that did not acknowledge it, since a row's ends are now in a fixed order. In older records that is the same end as before. Accepted.

## Real devices on a virtual clock

Accepted. The seven tests keep their assertions, limits and scenarios, and each run now repeats. But they no longer show what happens in real time.

| behaviour | what still shows it |
| --- | --- |
| A stake on the true clock, with a watchdog, a stalled log and a visitor | `test_station.py` and `test_mishaps.py`, each with one stake alone |
| A stake killed in the middle of a write | Only the tests of storage and of hosts. A device is now killed only while it waits. |
| `import` or `--collect` while a stake writes | Only the units of the disk and of the office's readers |
| Several stakes, `air` and a handheld that run at once, and take time to compute | No test. `benchmarks/fleet` does. |
| The limits on waiting for another release's version, and for the printer | No test of a fleet, since the clock switches both off |

I ran the old forms of `test_dozen` and `test_real_stakes` once against the new source, with all their processes at once on two cores. All three cases passed.

## The narrower bars round dead stakes

This change settles no row, but it opens ground, so I tried to break it. In 14 small surveys, two to seven stakes died and a gap of 1 to 3 m opened beside or through them.
The gaps were short and long, some on batteries whose frames collide, one under 60% loss and one in an outage of ranging. From the 30th round after the deaths, no map of the full record showed any of a gap, on either source.
The bars were narrowed in only four of those surveys, where they left up to 1.7 ha more clear. In the other ten, both sources gave the same clear area.

## Other changes to tests

| change | verdict |
| --- | --- |
| The rates of `instruments_too_break_no_promise[1]`, `[100002]` and `[100003]`, and of `a_wiped_crowd[414]` | These record regressions, and are not replacements that are as strict. They may miss only `recovery`. By its author's count the third is still better than 0.10.0, so it passes, though it is worse than before. |
| The rates of `an_image_that_moves_a_stake_far` and `a_gps_stake_that_is_moved_is_followed[while running]` | The same. The first may miss only its first step, and its safety holds in every draw. The second missed only its open share, but its rate would also excuse a receiver that stays blamed. Neither excuses a broken promise. |
| The rate of `steady_crevasse_within_three_hours` | Accepted. I counted 0.10.0 myself, and it misses the same four draws of eight. So those three hours are no promise. |
| `rows_grow_by_the_stated_bound` | Accepted. It now allows for the published speed. It still fails if I leave a twentieth of the bound as headroom. |
| `a_restart_does_not_forget_which_submissions` | Accepted as a reversal. It still fails if I keep the marks off the disk. |
| `logs_agree_within_50_rounds_of_stalls` | Accepted. It only goes on with its faults until its trigger is met. |
| Each test of clients has its own run, and none collects first. | Accepted, and stricter. The race that those collections hid was the product's, and its forced test fails on the old source. |
| `retire` and `replace` wait until the lost host is called dead. | Accepted, but narrower. These tests no longer call either in the seconds before that. |
| Hosts wait ten minutes for a stake that runs. | Accepted. The three tests of that patience keep the product's. |
| `a_finished_run` puts its hosts' clock forward, and `test_other_end` holds its survey for its clients. | Accepted. The first asks one host for what it asked of either, less the rounds that it says it skipped. |
| `stakes_hold_only_their_own_files` | Accepted. It passes at the first look that finds no foreign file, which is about as loose as before. Every socket still counts. |
| The fixed ports, `frozen`, and the longer waits in tests of single parts | Accepted. None of them judged a deadline. |
| The unit of the reports of unusable stakes | Accepted. It went with its mechanism, and its fault is judged from a handheld's record. |
| `only_its_provisioned_file_closes_it_too` | Accepted, and stricter. The file must now close the neck on ground that is all clear. |
| The marks of `fast_and_thin_ground[4]`, `the_survey_recovers_in_time` and the copy of a disk without readings | Accepted. They went with their bugs, and their seeds and limits stand. |
| Calls that follow new signatures, in the tests of field logs, amnesia, wipes, words, crowds and spares | Accepted. Their assertions stand. |

## Not checked

I ran the cases named here, and took every other count from its author. I ran none of the seven tests on the virtual clock, and of the hosts' tests only my own copy of one.
I did not judge the changes that settle no row: the pacing of the uplink, a radio's step that is no slip, and the sim's carried rows. Of the new rates I counted only one.
I tried no large survey with a shared offset, no listener in a whole crowd, and no row that 0.10.0 had stored. Such a row can still get a second name, if both its ends and a host lose it after the upgrade.
I did not judge known issues that were not in the last reading's table.

## Rows that are still behind the gate

| rows | what is left | the simplest design |
| --- | --- | --- |
| D7, K108 | A thin end's reading is passed on by one frame that nobody answers. If that is lost, a wipe of four stakes can take the reading. | Ask again until a neighbour is heard to pass it on. |
| R23 | Copies of disks that are under ten minutes old hide a gap for good, if it opens across links that are younger still. | Count every hole. By its author's account that patch mends my run, but closes ground until an inspection after a reboot in a survey's first round. |
| R16, R20 | A handheld without the office's file shows a neck for up to 40 hours after the deaths that left it, and shows a weak district on mains power or on four to seven links. | For the neck, remember whom neighbours miss. That patch is not weighed. For the district, `needs_office`. |
| R36 | By default a handheld shows a crevasse of under 0.5 m that the office has listed. | `needs_office`, with the office's bars sent by radio. |
| the unsafe handheld | It is traced. Under 0.1% of usable stakes are just outside their regions, but they stand together, so a handheld beside them passes its limit. | Regions that are a tenth wider, for 3 to 7 points of the usable share. |
| an unusable stake | One that has just been planted, and has no place, can be shown for a round too long. | It is not traced. Words that run out sooner would do, at a cost in bytes. |
