# Auditing cuts and handhelds

## Problem

The [outside audit](auditing-the-season.md) had last found lost readings, and the stakes had changed much since. I listed what the
contract and the manual promise, and what the audit could see of each.

| promise | before | now |
| --- | --- | --- |
| honest, budget, durable, widening, recovery; refills in 50 rounds; acknowledgements in 30 | judged | |
| exit 0 of `submit` means both disks; a key names one reading; `ask` is recent and never goes back; `collect` takes all | judged | |
| most of a key's machines must grant it | **untried**: the four hosts had one name, so they were one machine | four loopback addresses |
| a host that is cut off carries on, and loses nothing | untried | `--cuts`: one host from three, two from two, and a wiped host that returns while cut off |
| a stake that lost its disk catches up before it claims anything | only its first region | its first 10 usable rounds: none misleading, and 90% covered |
| a handheld's clear ground is safe, and its word expires | untried | `--handhelds N`, and a client that saves maps |
| `status` works during a run | untried | a client; only its exit and message are judged |
| wrong clocks; unsynced writes lost in a power cut; exit 3 | untried | **still untried** |

A relay between the hosts would need no root, but the list of hosts is part of the run's key, so all must have the same one. The
cuts are routing rules in a network namespace of the audit's own.

## What it found

Each column is one pass of `python -m benchmarks.audit`, with fresh seeds, on eight-core virtual machines. The seed is the column's base plus the
row's number. `run` had 300 stakes unless said, and those with real processes had about 1,200 to 2,400 calls of clients. A dash means that everything held.

| run | seed | 40c5a76, 9700 | 12e3d67, 9800 | 5384715, 9900 |
| --- | --- | --- | --- | --- |
| `run hosts --cuts --handhelds 3` | 22 | recovery | - | **honest**: 89.5%, for 3 rounds of the cold start |
| `run replaced --cuts --mishaps --handhelds 3` | 24 | a false alarm | 2 late | recovery: 0.72 to 1.10 m |
| `run processes --mishaps --handhelds 3` | 26 | - | - | 1 late |
| `run hosts`, 400 stakes, overloaded | 28 | 1 late | 64 late | 4 late; recovery: 0.79 to 0.89 m |
| `run replaced --cuts`, 400 stakes, overloaded | 30 | - | 81 late, **7 in use** | 138 late, **1 in use** |
| `season --stakes 100` | 32 | recovery | recovery | **honest**: 87%, under 90% in 60 rounds |
| `run sim --handhelds 3`, and with `--mishaps` | 34, 36 | - | - | - |
| `run sim --mishaps` | 37 | - | - | **honest**: 86%, under 90% in 29 rounds; recovery |
| `crowd --stakes 150` | 38 | - | - | - |
| `scarce --stakes 100` | 40 | a false alarm | - | - |
| `season --stakes 100`, seeds 9110 and 9612 | | - | - | - |

**No reading was lost** beyond the contract's exemptions, no client was misled, and `budget`, `widening` and the limits on misleading held in every run.
Seed 9937 has outages, and one of its readings is exempt only if its link was in one, as `icestake check` finds.

"Late" is an acknowledgement after over 30 connected rounds. The contract asks that only of readings in use, which are those in `used/`. The two
overloaded runs shared a machine, and their hosts skipped a fifth to a third of all stake-rounds, which the audit counts as connected.

The breaches of `honest` are not traced. Their seeds were run again on earlier code, for the worst coverage:

| run | e527d53 | 12e3d67 | 5384715 |
| --- | --- | --- | --- |
| `season`, 9932 | 93%, and 487 readings lost | 92% | **87%** |
| `run sim --mishaps`, 9937 | **89.3%** | **89.7%** | **86%** |
| 9922, in the sim and so without the hosts' faults | 93.9% | 92.6% | 92.6% |

So the two commits after 12e3d67 make two of them worse. These seeds were picked because they failed, so that is no measure of those commits.

On a handheld's clear ground no stake misled, and every unusable one had been down within 20 rounds. Those were up to 4.3% of a run's
stake-rounds there, and 0.7% at 5384715, against a target of 0.1%. At e527d53, seed 9922 had 4.6% that were unusable with no restart.

Some checks were thin. These small, fast surveys show little clear ground: 200 to 6,700 stake-rounds a run. The season forms at most 3 normal points,
so only `run` tries those. And the scarcest radio now takes no readings, so that third of `scarce` decides nothing.

## Two false alarms

- `run replaced --cuts --mishaps --handhelds 3 --stakes 300 --seed 9724` had a stake misleading for 20 rounds, and `icestake check` disagreed.
  It had been moved during a pause that lasted 21 rounds longer. The audit now dates a restart from when the stake first runs, and that record holds.
- `scarce --stakes 100 --seed 9740` had 620 estimates resting on overdue readings. One of the 19 nudged values packed a byte longer, 20 rounds before any
  estimate differed, and so changed which frames collided. Without that one, none differed, and `used/` was empty. The method is left as it is:
  it raises this alarm in 1 of 6 seeds, at e527d53 too.

## Changed tests, since e527d53

| test | verdict |
| --- | --- |
| the NLOS tip, in `test_local_frame` | Weaker: a limit of 7 had become 4. Restored. |
| the dozen's cables | The old bench was wrong, but the new one is **weaker**: it drops any number of lines without a checksum. |
| the dozen's budget | The old one was wrong. The new one counts what was surely within the hour. |
| the handheld on two hosts | The old one was wrong: nothing promises one cell. Half the pace and 40% of the ground ask less there; the page's way asks more. |
| coasting, in `test_product` | It follows a new design. An unsettled stake coasts 8.4 steps of 10, so its limit **fell from 9 to 8**. |
| a region's formula, in `test_region` | It follows a new design, as closely as before. |
| the long flood | The old one was wrong: it asked for an unacknowledged reading that was on no kept disk. As strict for all others. |
| clocks in the campaign | The contract excludes what is no longer drawn. It changes 6 of seeds 6001 to 6400, and spares 58 of 7,065 stakes. |
| a stake's memory; the ledger's memory | As strict. Both now leave out noise. |
| hosts' patience and lead; collecting before submitting | As strict: none was the thing tested. |
| one seeded profile for properties | As strict in each run. Three no longer draw new examples. |
| `test_wire`'s duplicates, the atlas bench | As strict. The filter moved. |
| `test_unseen_motion`'s short radios | Stricter: the alarms must name just the faulty ones. |
| admission, particles, separation, far stakes, the roll call, short ranges | Stricter. |
