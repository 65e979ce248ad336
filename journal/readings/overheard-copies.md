# A reading started with two copies, and got more only after a timer

Entry: D1, D2, D3, D4, D6

## Problem

A reading was on the disks of its two ends. A third copy came after 60 to 120 rounds of a peer's silence, or after 22 hours on a scarce or jammed radio.
So a death, followed soon by a wipe of the survivor, took readings. [Three](a-submission-had-one-copy-for-a-day.md) [earlier](second-copies-came-late.md) [fixes](a-dead-stakes-readings-had-one-copy.md) had each shortened a timer, and each left a window.
`readings` even exited with 0 after such a loss, if the scenario's own faults had wiped both ends.

Every offer is a broadcast that about nine other stakes hear and threw away. Keeping it closes the window, and needs no timer.

## Options

`python -m benchmarks.overhearing wipe` lays out 90 stakes. Three die, and the four nearest neighbours of each lose their disks 20 rounds later. About 1,200 readings are acknowledged. One run for each seed.

| who keeps a reading | lost, seeds 1, 2, 3 | median holders | |
|---|---|---|---|
| its two ends, as in 0.10.0 | 91 (seed 1) | 2 | |
| a named third keeper | | 3 | An earlier trial. It doubled the logs' fill, and with collisions took 22% fewer readings |
| everyone who hears the offer | 6, 8, 32 | 7 to 8 | They also keep offers that are refused or never answered |
| everyone who hears the offer and the other end's answer | 21, 26, 64 | 5 | Only common neighbours hear both |
| **the same, and the asker repeats the answer's code once** | 6, 10, 35 | 7 to 8 | Built. It costs up to 5 bytes a reading, in room that is left over |
| the same, repeated twice | 7, 9, 32 | 7 to 8 | No gain to speak of |

With collisions the losses of seed 1 fell from 88 to 7, and at 1,800 bytes an hour from 86 to 13. What is still lost was not traced reading by reading. `durable` exempts all of it, and `readings` now exits with 1.
A first trial, on 30 stakes with one death, had lost 24 to 27 readings on each of three seeds, and none when every hearer kept the offer.

**Why not keep every offer.** It was the plan. But a full stake refuses readings, one of two readings of a field log's row is refused, and a refused submission must be kept nowhere.
Such copies would have needed a mark that went through dumps, collections, crews' lists and the office, and a real fleet has no `acks/` to settle it. The code is proof that the stake can check by itself, so an overheard copy is simply a reading.
It also works for submissions and field logs, which the first trial had to leave out. For a submission only the asker's word counts, since the other end can lose its disk and then refuse.

## A missing peer's log

After 60 to 90 silent rounds it goes two hops by broadcast, in place of one keeper who answered, and who was released when the peer came back. That catches what nobody overheard, and a wipe of the whole neighbourhood.

The first trial made these ordinary spares. That would have been wrong over a season: each link is out for over an hour about every five days, so they would have filled the room for real spares, been said again after every restart, and been sent to the gateway by every holder after three days.
So they share the overheard copies' room, and are as quiet. After four days with the default outages, the median reading has 16 holders.

**A wrong guess.** I deleted the shorter wait for submissions too. In a triangle, the third stake had the submission only 9 times in 60 when an end died at once, and 55 times in 60 after 45 rounds. So the other end of a submission is still missed after 32 to 40 rounds, and then all 240 draws kept it. It is no longer asked first, because a false alarm costs only one broadcast.

**What got worse.** A keeper gave a wiped survivor its readings back, and the survivor later spread them. Nobody gives quiet copies back. So if the survivor is wiped before its peer is `lost` or 22 hours silent, the copies stay within two hops, and reach the office only with a crew.
A holder cannot tell that a reading is orphaned: when a wiped stake returns, the holders that do not hear its peers would start about two needless floods.

## What it costs

The same commit with overhearing switched off, and on. Four runs shared four cores of a busy machine.

| ground | CPU, s | peak MiB | bytes a stake | syncs a stake | rows a stake | open share |
|---|---|---|---|---|---|---|
| `calm` (300 stakes, 240 rounds), seed 1 | 73; 86 | 475; 494 | 16,514; 16,635 | 79; 139 | 43; 193 | 0.942; 0.943 |
| seed 2 | 66; 78 | 470; 497 | 16,195; 16,440 | 79; 140 | 43; 198 | 0.952; 0.951 |
| seed 3 | 72; 86 | 470; 508 | 17,620; 18,337 | 78; 141 | 42; 191 | 0.913; 0.903 |
| `batteries` (40 stakes, a day) | 66; 76 | 392; 380 | 62,292; 63,124 | 238; 342 | 55; 263 | 0.966; 0.987 |
| `crowd` (300 of 400 stakes, up to 250 neighbours) | 90; 106 | 550; 605 | 9,251; 9,664 | 43; 79 | 41; 203 | 0.892; 0.881 |
| `crowd`, if every hearer kept a copy | 155 | 744 | 9,603 | 115 | 661 | 0.881 |

- **CPU rises by 16 to 19%.** In a profile of a calm run, the ledger's `sync` explains a little over half of that: every section of a followed sender is now parsed, and each hearer unpacks each reading for itself. The rest was not traced.
- **Batteries do not notice.** The day took 658.4 mWh without, and 658.3 with. A hundred syncs are 0.6 mWh.
- **Crowds are bounded.** A stake follows the twelve senders whose addresses come next after its own. Each sender then has about twelve followers, with no word spoken. A lot drawn for each reading would leave some with none, and would need every frame opened.
- **Disks are bounded,** at 8,192 quiet copies. With rounds of a minute a stake held 730 rows after four days, where 0.10.0 held 85. With rounds of half an hour, whose larger limit allows more readings, an uncollected month reached the bound: 9,785 rows a stake against 2,787, and 612 MiB against 495 for 50 stakes.
  At first, dropping any copy of a link in earshot raised the alarm, which that calm month would have done. Now only a copy of a silent or wiped stake's reading does.
- **Checking stays cheap.** A made-up record of 20,000 stakes with 360,000 readings and four rounds took `check` 4.9 s and 542 MiB with two copies each, and 8.6 s and 719 MiB with nine. Gathering them for `readings` took 3.1 s and 6.8 s, and 798 and 1,823 MiB. `frostmark` itself was not run.
- **Collections have as many more rows as disks do.** I tried keeping a third stake's row only if its part had no other row of that reading. But each worker of a sim writes its own part, so the record then depended on the number of workers, and the tests of `--resume` failed.

**The ledger did not get smaller.** It lost the early keeper, the asking of silent partners and the excuse in `readings`, and grew by about 190 lines in all. The keeper after 22 hours stays, because with two or three stakes only answers make a copy sure, and only a keeper refills.
Its release stays too, or a long storm would leave keepers full until the next collection.

## `durable`, and late refills

The contract now lets any stake's copy stand in once both ends have lost their disks, and `check` and the audit follow it. So a late refill (D7, and the 1 in 8,000 of K108) loses only what nobody else overheard.
It is still late: sizing all logs for 75% loss would pass that test, but takes two thirds of their room, and a worse loss would beat it again. If all of a stake's neighbours are wiped, and then the stake, nothing is left. That stays a known issue.

## Two tests that now miss

- **A flood of submissions as all neighbours are wiped** misses its 30 rounds on 1 draw of 8, and 0.10.0 on none. In that draw refills took three frames in a row, and six offers to one peer went unanswered, so two submissions took 32 rounds.
  On 24 seeds of the losses, the slowest took 26 rounds on 0.10.0, 28 with overhearing off, and 32 with it on; the next slowest with it on took 26. That looks like a rare draw which 0.10.0 has too, but I did not find one there, so it is listed as an open bug.
- **A pile on fast ice** reopens after 29 rounds, where its test allows 20. It misses on 4 draws of 4, and 0.10.0 on 2. Overhearing is not the cause: without it the figure is also 29. Without the head start that wiped stakes now repay, it is 22.

## No room

A stake that turns nearby spares away, or drops a copy that may be the last, raises the alarm `spares`, and `status` asks for a collection. An alarm already reaches the record on every engine, and the office by radio. A new column of `uncollected/` would have needed ten files changed, and would not have reached the office.

**Tests.** `tests/stake/ledger/test_overhearing.py`, `an_outage_brings_copies_two_hops_out`, `a_wipe_excuses_no_missing_reading` and `without_room_for_spares_needs_a_collection`.
