# Auditing moves, collections and normal points

## Problem

The [outside audit](audits-of-0.6.0.md) knew the contract of 0.6.0. On the present stakes its first run reported 457 late
acknowledgements, and all were normal points: it took their mean time for the time they were taken. It also drew no move,
collection or endless fault, and its 225 minutes were too short for a second copy.

## What it checks now

| addition | how it is judged |
| --- | --- |
| `run MODE --mishaps` | moved and lost stakes, a bad receiver, a ranging outage, two collections, and a `collect` client |
| `season` | twelve days, with stakes lost for good and then two waves of wiped disks |
| normal points | intervals do not overlap or exceed a day, and all copies agree |
| `submit` | a reading that only ever got exit 2 or 3 is on no disk |

Mishaps are not the default, because a collected reading is hard to lose and would hide a slow refill.

An outsider cannot see when a normal point was formed. Dated from its last result, 1 of the 457 was still late, and no
estimate had used it. Another was formed 38 rounds after its last result, and acknowledged 17 s later. So a normal point is
held to the 30 rounds from its first row in `used/`, which is the stake's own word.
Single results are due whether used or not, as before. Clock faults are not drawn, since the audit dates readings by the disks.

## What it found, at e8ef9d9

| command | finding |
| --- | --- |
| `run sim --mishaps --seed 9112 --stakes 150` | A stake that finds it was moved begins a new life, and forgot which frames it had seen. One late duplicate then changed 12,265 estimates. With the filter carried over, none changed. |
| `season --seed 9110 --stakes 120` | 674 of the 2,320 readings between a dead stake and a wiped one were lost, on 25 links. That is about the third that one keeper a link would lose. The contract does not exempt them. |
| `run processes --seed 9107 --stakes 160` | A `submit` that the run's end cut short exited 2, though its reading was on a disk. |

One fault was the audit's own. A first stake whose id began with a dash kept the clients from starting, and the run passed with
no call answered. A run in which some kind of call never succeeds now fails.

## The last check of 0.7.0, at a51a871

| command | result |
| --- | --- |
| `run hosts --seed 9602`, `run replaced --mishaps --seed 9604`, `run processes --seed 9606`, each with `--stakes 160` | held |
| `run sim --seed 9608 --stakes 200`; `run sim --mishaps --stakes 150` with seeds 9610 and 9112 | held |
| `season --seed 9612 --stakes 100` | **506 readings lost**, and `icestake check` agrees |

The duplicate filter (67a12d0) and the exit code (7114c90) are mended. A dead stake's readings went when
the other end was wiped together with the only second copy, which led to [spares](../readings/spares.md). Clock faults, network cuts between hosts, unsynced writes
and a real exit with 3 were not covered.

The auditor also compared changed tests with their old forms, and found these weaker. [Steady tests](../project/steady-tests.md#tests-that-an-audit-found-weakened)
says what became of each.

| test | how |
| --- | --- |
| traffic after a storm | Its floor of 6,200 bytes hides far stakes sending 1.47 times their calm traffic; the limit was 1.25. |
| a lone GPS stake | It is usable from round 11, where it was 3. |
| `test_admission` | The limit fell from 16.25 to 12.4, and the code gives 16. |
| `test_separation` | Its inputs are easier; the old ones give wider regions. |
| the particles' test | It pools three seeds, after seed 11 failed. |
| `test_dozen` | Its start date avoids the slow boot in the middle of the first hour. |
