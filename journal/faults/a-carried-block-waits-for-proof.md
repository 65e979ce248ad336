# A block that is carried off waits for proof

Entry: B10
Entry: B14
Entry: B19

**Who found it.** The check of every [draw](../project/a-rate-excused-broken-promises.md). In fourteen, a gap carries a block of stakes off, and coverage is under 90% for 7 to 24 rounds. In eight of them a handheld is unsafe.

**It is still open.** Five attempts shorten the breach, and none ends it. No design can do that in the round of the move itself, before any range or fix has been taken.
The patches are in `benchmarks/tradeoffs/patches`, and apply to the commit that adds this file. None has been weighed on the scoreboard, or tried on batteries.

## A slip of some metres

In `test_no_map_of_real_stakes_shows_a_gap_as_clear`, 17 stakes of 48 slip 4.5 m in round 163.

**The cause.** The rim sees it at once. In draw 0 the first link has stepped in round 163, and by 166 one stake has five stepped links beside one that holds. But a step counts only once the link's stored readings agree on the new range, and the first do so in round 169.
The word of the slip comes from the receivers' next fixes in round 170, and the rim's own follows in 171.

**The attempt.** Several links that step together count at once, since wild results rarely come together.

| | rounds under 90% | unsafe stake-rounds | another slip, of 3.6 m: rounds, and unsafe |
| --- | --- | --- | --- |
| as it is | 8, 7, 8, 8 | 30, 29, 21, 16 | 7, and 32 |
| three links: `early-steps.patch` | 4, 3, 3, 3 | 30, 29, 21, 16 | 3, and 31 |
| two links, on two draws | 4, 3 | 30, 29 | 2, and 25 |

These runs end at round 200, without the last team. Neither form closed any ground in one run with 30% loss and 5% wild ranges, or in one with a radio that reads 3 m long.

**What failed.** The handhelds gain next to nothing, so their unsafe stake-rounds must come before even this word. With three links, draw 7 of `test_the_survey_recovers_in_time` newly misses `recovery`.
That test has a step in all radios, which [has passed for a slip before](how-long-to-hold-a-slip.md). I did not trace the draw. The 22 tests of slips, slips in a pause and narrow gaps pass.

## A gap that ends all ranging

**The cause.** No link changes its length, so no vote opens. The evidence that does come is of two kinds, and each alone has an innocent cause, so each is only watched.
Where frames still cross a gap of 65 m that opens in round 156, three receivers raise `gps` in round 160, and the first `cut` comes in 162. Yet the first stake gives up its place in 171, and the last in 180.
Where 100 m tear every link in round 142, two receivers raise `gps` in 150, and the stakes give up their places from 161 to 163.

I had taken the late `cut` for the cause. In the first case it is early, and the stakes keep their places for 9 to 18 rounds more.

**The attempts.** Each sends the warning of a moved group, which closes the stakes within two hops for 24 rounds.

- `banks-warn.patch`: from a stake whose links have begun to fail, while others answer.
- `wild-fixes-warn.patch`: from a receiver whose fix is far from all its tracks.
- `wild-fixes-warn-beside-a-tear.patch`: from such a receiver, if it or a neighbour has also found failing links within 12 rounds.

| | as it is | banks | wild fixes | both signs |
| --- | --- | --- | --- | --- |
| 65 m, frames cross: rounds under 90% | 24, 24, 12, 23 | 9, 9, 8, 9 | 6, 6, 6, 6 | 8, 9, 9, 9 |
| the same: unsafe stake-rounds | 154, 170, 116, 152 | 77, 71, 72, 70 | 52, 53, 52, 54 | 73, 83, 83, 84 |
| 100 m, all links torn: rounds | 20, 20, 20, 21 | 5, 5, 7, 0 | 10, 10, 10, 10 | 20, on draw 0 |
| 65 m and 200 m, all links torn: rounds | 13 and 22 | 7 and 4 | 2 and 11 | not run |
| open share of the bank that stays, frames cross, draw 0 | 1.00 | 0.41 | 0.96 | 0.96 |
| open share in a partition of half the stakes | 1.00 | **0.57** | 1.00 | 1.00 |
| in a silence of half the stakes | 1.00 | **0.72** | 1.00 | 1.00 |
| with one receiver 30 m off | 1.00 | **0.87** | **0.82** | 1.00 |
| `test_one_bad_fix_costs_no_ground` | passes | not run | **fails**: 0.90 against 0.97 | passes |

The last three shares are of one run each: 48 stakes, a fault of 40 rounds, and the mean over the 80 rounds from its start.

**What failed.**

- The banks cannot tell a gap from a storm's rim, nor which of them has moved. They also warn with no fault of the links at all, as the faulty receiver's row shows. Their 0 is no merit: it needs a block that had no place when it was moved.
- A wild fix finds the right side, but one bad fix then closes a district. It also waits for the next fix, so its gain depends on when the gap opens and on a receiver in the block.
- Both signs together cost nothing in these runs, and cut the first breach from about 21 rounds to 9. They did nothing for the torn links, and I did not trace why. The handheld stays unsafe.

The third is the one to build on. It may be enough to carry the word of failing links further than one hop, so that it reaches the block's receivers.

In the 65 m gap that tears every link, stakes that did not move are outside their regions for 29 stake-rounds, with no patch. That is not traced.
