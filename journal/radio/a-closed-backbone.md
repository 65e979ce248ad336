# A closed backbone

**Problem.** With `frostmark-field`'s radio, a strain net of 300 never mapped, and took its rim with it. [Tuning](a-jammed-crowd-starved-itself.md) had not helped:
a higher load, more air for the backbone, and listeners that range only placed peers moved a net's open share from 0.300 to 0.331 at most.

## Where the ground went

`field-district` (seed 1) is 2,877 stakes of the full layout, with two nets and eight receivers, for 120 calm rounds. I logged every wake: links, patch, baselines, bytes by section, and the largest term of the region.
The rim is what lies within 200 m of a net's stake. The last column, at `10566cd6`, also has the day's other changes.

| rounds lost of 120 | stakes | before | first version | now |
| --- | --- | --- | --- | --- |
| nets | 600 | 104 | 60 | 52 |
| rims | 740 | 54 | 32 | 27 |
| plain ground | 1,537 | 39 | 28 | 25 |
| open share | | 0.534 | 0.709 | 0.744 |
| stakes that raised `cut` | | 105 | 14 | 27 |

Plain ground has [its own entry](steps-are-what-the-first-hour-lacks.md). In a net, each stake judged for itself whether it was in the backbone, from whichever peers it had so far.
So about 100 of 300 took themselves for it, over half of the others talked because somebody had ranged them, and the air was two thirds full. A backbone stake could align 4 of its 16 peers' patches.

## What the air can carry

The channel has 15,000 bytes a round. In a net's middle a stake hears about 195 others, and on plain ground 21.

- A stake's cold start takes about 4,500 bytes in 20 rounds. That is a load of 0.3 on plain ground, and would be 3 in a net. So no schedule lets more than about 35 in earshot start in that time.
- A listener needs six exchanges and six offers to get through, which with their frames is about 250 bytes. ALOHA delivers 18% of the channel at best, a fifth of that is lost anyway, and the backbone needs its part.
  That leaves about 1,300 bytes a round, so 150 listeners need 30 rounds after the backbone's 15.
- A hub can promise to refill about 45 links, and 15 of them are to other hubs. So six links for each listener need one hub for five listeners.

## Two designs

**Slots by rounds** (`benchmarks/tradeoffs/patches/slots-by-rounds.patch`, on `8b7840c8`). Everyone stays a possible peer. The 24 lowest addresses in earshot act in every round, and each other stake in one of 1 + c/16, where it hears c.

**A closed backbone.** A stake with many lower addresses in earshot says in its frames that it is a listener, and nobody takes it as a peer. [The manual](../../docs/algorithm.md#a-crowd-whose-frames-collide) has the rules.

| `field-net`, seeds 1 and 2 | before | slots by rounds | closed backbone |
| --- | --- | --- | --- |
| open share of 60 rounds | 0.302, not run | 0.371, 0.392 | **0.500, 0.542** |
| the net's usable share in round 60 | 0.11 | 0.32, 0.33 | 0.68, 0.74 |
| the rim's in round 20 | 0.17 | 0.23, 0.45 | 0.54, 0.67 |
| stakes that raised `cut` | 2 | 8, 7 | 0, 0 |

Both have the changes for plain ground. Slots were tried with that one setting. They lower the load, but a stake that speaks in one round of eight is still somebody's peer, and holds up its patch.

## What each step gained

Each figure is one run, and a redraw moves an open share by about 0.03. Most steps were weighed only on top of the one before.

| step | evidence |
| --- | --- |
| The election, and air for the hubs by who talks, not by who is there | 99% of the backbone had a belief by round 20, where 49% had. |
| A listener takes beacons from peers that it has not ranged | It holds all six by round 12. Before, it held three in round 20. |
| It ranges the peers nearest to the middle of those that it hears | Exchanges that worked rose from 27% to 39%. The others are out of ranging's reach, or collide. |
| It offers in one round of five | On seed 2 the net's usable share in round 45 rose from 0.32 to 0.53. Other changes lay between. |
| Every member has a hub's limit | Those with 16 lower addresses had a listener's, and were full before their first listener. |
| It ranges in one round of six too, and a crowd checks other links after six failures, not three | 0.59 to 0.74 in round 60. Exchanges alone had been a third of the load. |
| It keeps the peers that it heard first | 0.74 to 0.81. All had filled the same 16 lowest addresses, and the other hubs stood idle. |
| A member with 16 before it in reach steps down | A crowd of 120 that all hear each other had 31 members, and now 16. |
| On batteries a member answers throughout for 75 rounds, not 30 | A net of 130 among 330 opened 0.630 of 90 rounds, against 0.576, and 0.368 before the backbone. Stakes that had raised `cut` by then: 0, 43 and 103. |

## What failed

- **The same number of places at any density** (22, or 28). A random sample of a net at plain ground's density has holes, so its images were twice as wide, and under 2% of the net was usable in round 45.
  Fewer places (26 and 12) were as bad. The rule that is built leaves the net's edge denser than its middle, and roads cross there.
- **Plain ground's momentum for the members:** 0.305 against 0.325.
- **Eight links for each listener, or a quicker start:** 0.494 against 0.506. The air is the limit.
- **No patch for a listener** changed nothing in a cold start (0.506 against 0.502), so I first built that. But without baselines it cannot vouch for its anchors, and in one crowd none opened for 60 rounds.
- **Giving an absent peer's place to any stranger** cost listeners half of their links when a storm ended.

## A neck that was not there

A net of 150 fell from 88% usable to 45% in round 60, by `obstacle`. In the cold start some stakes offer a pose before their baselines come, and then take it back once. Their repeats were waiting for spare bytes.
A peer that missed that sending stood at a neck for good, and dense patches blame enough links to look like an obstacle. The retraction now has four sendings where frames collide, and records of under four bytes always ride.
That survey's open share, through a storm, rose from 0.769 to 0.891.

## `cut`

Before, every stake that raised it in the calm district stood in a net or its rim. In the survey with a storm 72 stakes raised it, none before the storm, and all but one had ended it 30 rounds after.
I take most of the 1,665 names in the full run for the storm's rim too, but did not have that record.

## What is left

- **A net on batteries closes again.** Once its members answer only at appointments, most exchanges fail. It was 93% usable in round 100 and 42% in round 160, and 110 stakes had raised `cut`. Before, it never mapped.
- In round 120 a tenth of the district's net is still closed, nearly all listeners with few links or a doubt about one.
- Listeners are placed between rounds 25 and 100. Only shorter offers, or slots that listeners reserve, could shorten that much.
- **A crowd that is wiped reopens more slowly than before.** When half of 120 lose their disks, and 52 rounds later the rest, 78% are usable 57 rounds on, where 87% were. Its open share is 0.31, and was 0.36.
  One seed of that test now misses `recovery` in four draws of four, where three were allowed. In one the median reach was 4.68 m against 4.39.
  A restart elects anew, so some old links lead to stakes that are now listeners, and new members spend 15 rounds' bytes on new readings. Neither earlier repeats nor more beliefs mended that.
  The whole crowd is also still hushed for 35 rounds after a wipe, though the air is idle for half of them.
- A listener that joins because it stands clear was not weighed by itself. The rule for a backbone that dies has only a test of its own.

**Tests.** `tests/stake/radio/test_backbone.py`.
