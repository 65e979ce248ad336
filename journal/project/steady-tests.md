# Tests that a busy machine cannot fail

## Problem

`test_the_saved_map_is_drawn` passed here and failed in CI. Its map comes from two real hosts on the wall clock, so no two runs
save the same one. A test that fails once in ten runs hides real faults behind "run it again".

## That failure

Twenty runs, five at a time on eight busy cores, failed twice, for two reasons.

| run | the test's two fixed places | at fault |
| --- | --- | --- |
| only the page's test failed, as in CI | clear, but one was 2 m from a hole | **the page.** `route` steps in from an end within its 5 m margin, and the page refused the tap |
| three tests failed | one was in a hole | the test. Nothing promises that a given cell is clear |

I had expected a tap on a card, or a handheld that had heard too little. Neither: all twenty maps held 57% to 74% of each host's
ground, and those that I drew had holes even when no round was skipped.

The page now [steps in](../routes/routes-on-the-page.md#ends-within-the-margin). For the tests there were three options:

| option | verdict |
| --- | --- |
| save the map from the simulator | repeatable, but it drops the hosts, and each change to the stake draws the lot again |
| listen again until the two places are clear | a retry, which would pass a map that is mostly holes |
| **ask for 40% of each host's ground, and take the ends from the map** | the page's whole way is checked too. All twenty saved maps pass |

## The rest of the suite

I read the tests of processes, devices and the browser for races, and ran them with 6 to 10 workers pinned to one or two busy cores.

| test | seen | cause | remedy |
| --- | --- | --- | --- |
| a full stake takes more after `collect` | 3 of 8 | **the stake** said "collect first" from its peer's old notice | after a collection the peer is asked again |
| an impossible speed-up costs only time | by reading | **the host** left behind a stake that stalled for 0.25 s. One second cost it 17 of 20 rounds | with no wall clock to keep, it waits 5 s |
| collections on several hosts | 2 tests, on one core | hosts loaded after the round by which readings were assumed | wait for readings |
| the dozen's budget | 9,190 bytes | the bench dated bytes when it read them, and a stall of a second is a minute of the survey | each frame has an earliest and a latest time |
| the dozen's cables | a wrong checksum | a stake discards what a stalled radio has not taken, in mid-line | the bench drops a line that is cut short, as a radio does |
| a click on the page | a pixel was NaN | the view learns its size at the first draw, which came after "loaded" | wait for the draw |
| submissions to a shared run | by reading | its stakes fill up while other tests take their time | collect first |
| the client's stand-in desk | by reading | it answered a repeat whose sender had gone | ignore the refusal |
| two scenarios with early faults | by reading | hosts had 3 s to load | 30 s |
| a stake's memory | 3.70 to 3.83 MiB, against 3.95 | one sample of a sawtooth whose phase the process id sets | a whole cycle's mean: 3.69 to 3.74, against 3.90 |
| properties | by reading | three were unseeded, and any could be "too slow" | one profile. 3,000 fresh examples for most of them found nothing |

The guard against a hang went from 120 to 600 s: 480 rounds of real stakes took 67 s of it under load. Records do not depend on
`PYTHONHASHSEED`. The dozen's last estimates are a statistical claim, so I simulated its layout and faults with 210 different boot
times: all were covered, and the slowest was usable again well within the test's patience.

Afterwards, those 143 tests passed in 10 runs of 10, with 6 to 10 workers on two to four busy cores. The handheld's passed 24 more,
with 66% to 75% of each host's ground, and the dozen 36. That is too few to show a rate of one in a hundred.

**What was left.** Hosts that get a tenth of a core skipped three rounds in four, and their handheld held 8% and 20% of the ground.
A stall of seconds could still fail the clients' tests, which gave a host 2 s to name a cause. Both were settled by [clocks that wait](clocks-that-wait.md).

## Tests that an audit found weakened

[The audit](../checking/auditing-the-season.md#the-last-check-of-070-at-a51a871) named six.

| test | now |
| --- | --- |
| the particles' | Restored: seed 11 is judged by itself. Without particles the error is 1.14 to 1.69 times as large on six seeds, and the reach about twice. |
| `test_dozen` | Restored: it also boots in the first hour. In the simulator such a boot opens in 12 to 17 rounds, against 4 to 7 at the start and 8 to 10 later. A stake cannot tell it from a lost disk, so it must repay the head start. One survey planted at 1,000 s lost 6 of 16 stakes again for six rounds. |
| `test_separation` | One old input is restored. The other two now have upper bounds, not zero: among four links a miss of 3 m adds 1.4 m, because three cannot outvote it. |
| far stakes after a storm | **Still a miss** over 10 rounds: 1.47 to 1.55 times calm, 50 to 70 rounds after the storm. Their worst hour is now held to 1.25 with no floor, and gives 1.09 to 1.16. |
| `test_admission` | **Not restored.** Each listener draws 6 of 16 hubs by a hash, so loads are binomial: 16 to 30, where 17 was asked. The limit is now 16. An even spread needs listeners to agree. |
| a lone GPS stake | **Not restored.** Its first fix waits for [a check](../receivers/receiver-integrity.md), so that a wild one misleads nobody. |

## A submission to stakes that had filled up

CI failed `test_submitted_readings_are_on_both_disks_and_in_the_record_once`: its last `submit` exited with 3, "collect first".
The answer was right. The 36 submissions take 2 rounds, but 36 threads that each read all disks took 770 to 2,220 rounds at a
speed-up of 1,200, and these stakes' own ranging fills them in about 1,500. In three of five runs on a busy machine the next
submission was refused. One read alone takes 0.12 s, most of it in checksums of the write-ahead log.
The test now collects before that submission, and keeps every assertion.
