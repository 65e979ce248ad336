# A test before 0.11.0

An independent tester (a model), who wrote none of the code, listed the promises, recorded clients' calls under faults, and judged the records with checkers that share no code with icestake's.
The runs were on commits from 293db197 to 72f757ab. The last history of hosts ran wholly on 72f757ab, after the source was frozen. The machine was overloaded throughout, so no speed was judged.

**The hosts lost no acknowledged reading and gave no wrong answer in 50,522 calls. One fault of the stakes gives a route over a gap, and is open.**

## Finds, worst first

| | find | now |
| --- | --- | --- |
| 1 | **Old disks hide a gap from the office.** Of 48 stakes, 24 went back to disks from the moment of their planting, and a gap of 3 m opened among them while they were off. From about 90 rounds later to the end, the office showed the gap as clear, and `route` crossed it with exit 0. That happened on two seeds of three. The central map barred it. | [Fixed since](../handhelds/an-old-disk-is-a-long-outage.md). |
| 2 | **They hide it from handhelds too, and need not be blank.** It is enough that the links across the gap are younger than the disks. Two halves first met in round 47, and in round 90 the same 24 went back to disks of round 45. The standing handheld, the driving one and the office all showed the gap as clear until the end, on three seeds of three. With one bank on old disks and the other wiped, the office showed part of it on one seed of three. | Fixed with find 1. |
| 3 | **A slip of 3 m nearly always misses `recovery`.** It did in 28 of the 31 runs with a gap, most of which had other faults too. Regions stay too wide. With the slip alone, on two seeds, median reach was 4.8 and 4.2 m against limits of 3.4 and 3.6. On 3fbb0840 and on 0.10.0, one seed missed by its error and the other held. In return, `honest` had 2 and 8 breaches, where it had 13 and 32. | [Open](../../docs/known-issues.md#small-surveys-miss-recovery). It errs on the safe side. |
| 4 | The outside audit crashed on any run with a handheld, since it did not read the columns `x` and `y`. | Fixed. The same record was then judged to its end. |
| 5 | `import --of-this-survey FOLDER` is refused for want of a SOURCE, unless the folder is also given as one. | The manual now says so. |
| 6 | `readings` can name one key twice among the submissions that it leaves out. | Not traced. It may stand for two rival values, and only the message is affected. |

The tester's first guess at the cause of find 1 was wrong. It blamed a new stake's note that it is new, which never expires. The author made that note expire, and the route still crossed, since only 11 of the 24 disks were blank.

## The promises, and their verdicts

They are from the brief, the contract, the README, and the manual's pages on [promises](../../docs/promises.md), readings, news, hosts, the office and handhelds.

| promise | verdict |
| --- | --- |
| Each estimate has a region, an epoch and an age, and the epoch never falls. | Held. |
| In every round, 90% of stakes are in their regions, and at most one misleads. | Held on the hosts, at 0.94 or more. It broke in 26 of the 31 sims with a gap, each time from the round in which two fifths of the stakes slipped. That is [a stated limit](../../docs/limits.md#places). |
| No stake passes its budget in any hour. | Held. The most on the hosts was 8,967 of 9,000 bytes. |
| A restarted or cut-off stake only widens. | Held, by `check` in the sims and by the audit. The histories checked only that each life begins with a wide region. |
| Calibration, error and reach recover within 50 rounds. | **Missed** after a slip (find 3). The histories did not judge it. |
| `submit` exits with 0 only once the reading is in `acks/` and on other machines. | Held for 726 keys. Twelve answers, all after a lost disk or a takeover, found fewer than three copies in two racks. |
| One key is one reading. Another value or pair is refused, and a refused reading is not kept. | Held. |
| An acknowledged reading outlives any machine, and is held once, with its value. | Held for 3,986 readings. |
| A reading outlives lost stakes' disks, unless all that have it are lost together. | Held. Wipes or restores of 16 to 48 neighbours took 30 to 339 readings in a run. `durable` exempts those, and `readings` exited with 1 each time. The other eight sims lost none. |
| `readings` and a complete `collect` miss nothing that was acknowledged before they began. | Held. |
| `ask` gives a recent row, and never an older one than before. | Held for 42,897 answers. |
| One machine runs a stake at a time, and an ousted one exits with 2. | Held through twelve takeovers by spares. |
| A dead or frozen host stalls no other, and rejoins with or without its disk. | Held. After seven takeovers and three lost disks among three hosts, new keys waited for `unblock`, as the manual says. |
| The office has only acknowledged readings, with their values. | Held for 594 on the hosts, and in every sim. |
| No map shows a gap as clear for longer than its news takes, whatever was lost or restored. | **Broken by old disks** (finds 1 and 2). It held for wipes, pauses, silences and cuts. |
| A field log's row becomes one reading, with its value. | Held in ten sims with wipes and old disks. No sim hands a row out twice, so that says nothing of giving rows back. |
| What 0.10.0 wrote opens whole. | Held. |

## Hosts

Three real hosts in three racks ran 24 or 32 stakes, with a gateway, at speed-up 45 or 50. All but the upgrade had batteries, two driving teams, a spare that was renewed after each takeover, and a gap of 3 m.
Clients called `ask`, `submit`, `collect`, `readings`, `status`, `import`, `handheld` and `route` throughout. Half of the submissions repeated a key, and some raced with another value. 31 faults began in a peak of load.

| commit | rounds | calls | faults | takeovers | acknowledged | by `submit` | lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 293db197 | 400 | 9,198 | 22 | 7 | 825 | 108 | 0 |
| 8a838cae, and 035229a3 for later starts | 460 | 14,819 | 7 | 2 | 1,159 | 218 | 0 |
| 0.10.0, and 035229a3 from round 90 | 300 | 10,314 | 9 | | 756 | 211 | 0 |
| 72f757ab | 460 | 16,191 | 14 | 3 | 1,246 | 189 | 0 |

The faults were kills, pauses and cuts of hosts, kills and pauses of their stakes, power cuts of all, empty, old and torn folders, and `replace`. The scenarios also wiped or restored eight single stakes.
In the second and fourth histories, each of the handheld's, the office's and the central map gave a route across the strip before the gap opened, and none afterwards. In the first, the faults kept nearly all ground closed, so its routes show little.

The checker is that of [earlier histories](a-test-of-bookings-and-the-offices-sweep.md), with takeovers, the gap, routes and the office added. It complained twice.
Nine submissions waited for the `unblock` above. And 76 answers lacked the column `cause`, all of which came from 0.10.0.

**Planted breaches.** Seven were put into a copy of the second history, and it named each. They were a key granted twice, a lost reading, a halved region in an answer, bytes over the budget, an office's reading that was 1 cm off, a route over the gap, and a handheld's map that showed the gap.

**The outside audit** ran once, as `run replaced --seed 6102 --stakes 100 --speedup 40 --handhelds 1`, with 5,136 calls and 3,723 readings. `readings` listed all of those, 68 of them from the hosts' logs alone. The audit did not pass, for two reasons of its own:

- It called 12 ages too old. Each was the year that a stake adds after a restart. Those stakes had published within 2 s after the kill's declared time, which ended the audit's excuse.
- No `handheld` call got a map, since the audit waits 12 s, which is eight rounds at that speed-up. So it judged no handheld's ground to speak of.

## The sim

32 runs had 48 stakes in a strip, a gateway, a standing handheld and a driving one, for 160 to 420 rounds. Two were on batteries whose frames collide. In all but one, a gap opened across the strip, which was 3 m wide but for one of 2.5 m and one of 20 m.
Its banks were wiped once, twice, in turn or on one side. Or they were restored, restarted every five rounds, paused, silenced, deaf, cut off or unable to range.

A map failed while over a metre of the line between the banks was clear. The office's and the central map were drawn every five rounds, and every fifteen from 100 rounds after the gap. The office was read with all that later arrived.
In the 25 runs that did not show finds 1 and 2, the gap was last clear after 5 rounds on a handheld, and after 16 on the other two maps. In the calm run, the office ended with all the central map's 9.3 ha.

## Release 0.10.0

Its sim of 48 stakes had batteries, a gateway, a collection, a gap and a wipe. This release listed the same 625 readings, and the same 19 from its office. It exported the same places, and gave the central map the same two answers to `route`.
Importing its list, its disks and its office gave those readings again. Its office's ground is closed sooner, by the new lease.

Three of its hosts ran under load until round 90. One was then killed and two were stopped, and all were started with this release on the same folders. The 150 submissions that had exited with 0 kept their readings, through the lost disks that followed.

## Earlier finds

Of 193 earlier testers' scripts, 24 were drawn at random, and there was time for 14.

| result | scripts |
| --- | --- |
| passed | eight: `outside-2`, `outside-13`, `outside-14`, `user-7`, `hosts-11`, `history-10`, `public-4` and `public-8` |
| passed once `readings` was allowed to exit with 1, as it now does for the scenario's own losses | `ledger-6` |
| ran out of time on crowded cores | `public-20` |
| could not be set up | `upkeep-8` needs release 0.8.0. `outside-21` deletes an office's files, which `import` refuses. In `public-29` a lone stake had not put two notices in force, as on 3fbb0840, and in `hosts-12` no submission went through on hosts that were launched 120 days late. Those two were not traced. |

## Not checked

Real stakes under `air`, a real handheld, receipts, inspections, and 0.10.0's gateway folders and handhelds' files. Slow crevasses, rough ice, moving ice but in the audit, necks, and runs of over eight hours.
Lossy networks between hosts, `retire`, power cuts that drop unsynced writes, flat batteries, and the deadlines of 30 and 50 rounds but in the audit and `check`.
The relays' pauses ran only as far as the busy machine made hosts late, and were not measured. Nor was the moment at which a reading is acknowledged, apart from its outcome.
