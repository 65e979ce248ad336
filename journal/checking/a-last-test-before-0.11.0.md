# A last test before 0.11.0

An independent tester (a model), who wrote none of the code, tried the work since 47a19408 on the `icestake` command. Every run was on the source of 107d7806, with fresh seeds.
The checker of hosts is that of [the test before](a-test-before-0.11.0.md), unchanged, and shares no code with icestake's. The machine was overloaded, so no speed was judged.

**The hosts lost no acknowledged reading in 14,311 calls under 50 faults. No map went on showing a gap beside old disks. No row of a field log became two readings across the upgrade. A newly planted stake can still make a handheld unsafe by one round.**

## Finds, worst first

| | find | now |
| --- | --- | --- |
| 1 | **A handheld shows a new stake's ground for a round too long.** Among 47 stakes on batteries whose frames collide, one was planted in round 90, 129 m from a standing handheld. It had no place, and was on clear ground for three rounds, so `check` called the handheld unsafe. With no fault, that happened on seed 7735, and not on 7733 or 7734. With 10% of links one way, one stake deaf, and the new one unable to range, it happened on 7732, and not on 7733 to 7735. 47a19408 was safe on the first of those two runs, and had five such stake-rounds for one on the second. | [Open](../../docs/known-issues.md#a-newly-planted-stake-stays-on-a-handhelds-clear-ground). Not traced. |
| 2 | **A wipe of four stakes loses readings.** They were the last four of a strip of 7 by 2, at 1,800 bytes an hour, on seed 7723. Of 128 readings, 4 went, which had been acknowledged 7, 14, 25 and 42 rounds before. Two of them had an end with two neighbours that kept their disks. The manual said that it takes six stakes. `durable` exempts them, `readings` exited with 1, and 47a19408 lost four too. | [Open](../../docs/known-issues.md#a-reading-is-passed-on-by-one-try). The manual's limit is corrected. |
| 3 | `submit` exited with 3 eight times from 21 to 40 rounds after a restart of all hosts, and once more in the long history. The manual promised *later* for 50 rounds. Each refusal came from the other end, and none was stored. | [The manual](../../docs/readings.md#acknowledgements) now says so. |
| 4 | `check` prints a `RuntimeWarning` from `field/zones/vanished.py` on a field log's run that has lost its early estimates. | [Open](../../docs/known-issues.md#check-prints-a-warning-of-numpys). |

## The promises, and their verdicts

They are from the brief, the contract, and the manual's pages on [promises](../../docs/promises.md), readings, handhelds, the field tools and the office.

| promise | verdict |
| --- | --- |
| In every round, 90% of stakes are in their regions, and an epoch never falls. | Held in the long history, where all were covered. `honest` broke for two or three rounds in three of the four sims with a gap, as a block slipped. That is [a stated limit](../../docs/limits.md#places). |
| No stake passes its budget. | Held. The most in the long history was 8,807 of 9,000 bytes. |
| Calibration, error and reach recover within 50 rounds. | **Missed** after two slips, [as is known](../../docs/known-issues.md#small-surveys-miss-recovery), and in the run of find 2, where 47a19408 held. It held in the small survey. The histories did not judge it. |
| `submit` exits with 0 only once the reading is saved. One key is one reading, and a refused one is not kept. | Held for 532 keys. Four answers, all after lost disks, found fewer than three copies in two racks. |
| An acknowledged reading outlives any machine, and is held once, with its value. | Held for 1,098 readings in the long history, and 296 in the upgrades. |
| `ask` gives a recent row, and never an older one than before. | Held for 8,720 answers. |
| `readings` and a complete `collect` miss nothing that was acknowledged before they began. | Held, if the office's receipts count as a collection. See below. |
| After a collection, nobody is told to collect first. | Held after nine collections of nine. The next exit of 3 came only once 23 to 32 more long keys had been saved. |
| For 50 rounds after a restart, a full stake says *later*. | **Not so** when the other end refuses (find 3). |
| A thin end's readings are passed on. | Held with the default budget in two runs, one of which wiped the stakes eight rounds after a restart. **Not on a scarce radio** (find 2). |
| A field log's row is one reading, however often it is handed out. | Held for 296 rows, of which 0.10.0 had stored 134. |
| Stakes that come back on old disks hide no gap. | Held in three sims. |
| A crevasse keeps its id and its place, and no id passes to another. | Held in one sim, on the central map and in the office. |
| A handheld shows no unusable stake's ground for longer than the news needs. | **Broken by one round** (find 1). A deaf stake, and a wiped one that could not range, were never shown in two runs, but by the time of that wipe the handheld showed little ground. |
| What 0.10.0 wrote opens whole. | Held. |

## Hosts

Each run had three real hosts in three racks, with `--data`.

| run | seed | stakes | rounds | calls | faults |
| --- | --- | --- | --- | --- | --- |
| the long history, with a gateway, two teams and a gap of 3 m | 7711 | 24 | 420 | 13,685 | 44 of hosts, of which 29 began in a peak of load; and four stakes' disks |
| five clients fill one stake, again and again | 7781 | 6 | 600 | 626 | three pauses, and three kills of all hosts |
| a field log, under 0.10.0 until round 35 | 7771 | 12 | 170 | | all lose RUN at the upgrade; all are killed; one is emptied; one gets an old `--data` |
| the same | 7772 | 12 | 120 | | one is emptied at the upgrade; all lose RUN |

The long history's faults were kills, reboots, pauses and cuts of hosts, kills and pauses of their stakes, power cuts of all, and empty, old and torn folders. They kept nearly all ground closed, so its routes and handhelds show little.
It was held to two cores from about round 150 on.

**The checker exited with 1, on two complaints.** Both were traced, and neither the checker nor the run was changed or repeated.

- Seventeen submissions waited for machines that were all up. The three that were read followed an old and a torn folder on two hosts of three, and named `unblock`. After that call new keys went through, as [the manual](../../docs/hosts.md#when-machines-fail) says.
- A complete collection in round 220 missed one reading. The office had collected it by radio in round 163, which the checker does not count. It was on both its ends' disks at the end.

In both upgrades `check` broke `honest` for the rounds whose estimates the test had deleted, and `durable` held.

## The sim

**Old disks.** In a strip of 48 stakes, 24 went back to disks from before the two banks first met, and a gap of 3 m opened while they were off.
That ran as it is on seed 7701, with the banks cut apart for 40 more rounds on 7702, and on batteries whose frames collide on 7703.
The office's and the central map had the gap as clear one round after it opened, and at no later look, the next of which was five rounds on. Neither the standing nor the driving handheld ever showed it.
Those wipes took 37, 47 and 82 readings. `readings` exited with 1 each time.

**Crevasses.** Among 65 stakes, gaps of 2 and 4 m opened nine hours apart. The first one's banks then went back to old disks, and it widened by a metre. At eight looks in 28 hours, each kept its place and any number that it had, and every interval held the true width.

**A small survey** had 48 stakes on batteries whose frames collide, a gateway, a collection and a driving team, on seed 7741. Two stakes got old disks, one was wiped, two were paused and eight were silenced.
`check` found that all five promises held and that the handheld was safe, with an ahead share of 0.98. None of its 649 readings was lost.

## Release 0.10.0

It ran that survey without the team, on seed 7761. This release listed the same 587 readings, and the same 151 from its office. It exported the same places, gave the same route, and `check` held.
Importing its disks, its office and its list into a new office gave 587 readings. So did importing this release's list into its own office.
An id gains its `@` and range wherever no folder had recorded it without them, as the changelog says. Lists with both spellings imported as one reading each.

## Not checked

- The upgrades did not log which rows the hosts handed out again. Half of the links had only 0.10.0's rows, and the hosts had lost their notes of them. No planted breach tried that script, or the others that are new.
- Spares, `retire`, `replace`, lossy networks between hosts, and power cuts that drop unsynced writes.
- Real stakes and handhelds, and 0.10.0's gateway folders and handhelds' files.
- `route` across a gap beside old disks, since only the clear ground that it uses was judged. Necks, slow crevasses, crevasses that grow together, and moving ice.
- Thin ends on batteries, and any survey of over 65 stakes.
