# One flood, with an urgent class

A review of 0.10.0 counted 25 floods and gossips in the stake, each with its own versions, expiry and repeats. The news for teams and the office needs two more, and needs them faster than a hop a round.
So `stake/flood` now owns those things once. A feature declares a `Topic` and an item with a key, a version and a number of hops, and gives a test of scope.

## What moved onto it

| topic | key | version | scope | urgent |
| --- | --- | --- | --- | --- |
| disputes | the claimant | its round | the three largest of a kind, and whatever ends a claim | yes |
| notices of a move | warning or news | none: more hops left win | hops | no |
| word of a lost link | none | the graver word wins | stakes without news of an anchor | no |

The three looked unlike. They are one once "newer" is the pair of version and hops, and scope is a question that the flood asks again at each wake.
Two flags that `incarnation` gathered to keep a frame from being calm went, since the flood hurries all news.

## The urgent class

An urgent frame is an ordinary message that begins with the topic's section, so a radio's pattern can see it, and the usual checksum and tick guard it.
One receiver at the end of a strip of 36 by 3 stakes (1.6 km) was made to claim an offset. These are the rounds until half and all of the strip had closed, on two seeds.

| radio | at wakes only | relayed on arrival |
| --- | --- | --- |
| plain | 6, 6; 13, 12 | 3, 3; 7, 6 |
| 40% loss | 7, 7; 12, 12 | 3, 4; 8, 10 |
| collisions | 6, 7; 12, 13 | 3, 4; 7, 8 |
| batteries, which do not relay | 6, 6; 12, 11 | 6, 6; 12, 11 |

I expected eight times the speed, and got under two. Word already made two hops a round, since the wakes of neighbours fall in random order and a frame that is not calm rouses a sleeper.
And a stake closes its region only at its own wake, which adds a round or two whatever the flood does.

## What was left out, and why

- **Suppression of the ordinary repeats.** Trickle's rule lets a stake that hears enough copies say nothing. But the one stake on a neck hears its copies all from one side, and all three topics close ground. They are rare and a few bytes long, so only the relayed copy is suppressed.
- **A relay that forwards bytes unread.** It would be simpler, but would stamp a claim from a stake with a wrong clock with a sound one's tick.
- **Receivers' objections to the time.** Each hop rewrites their times as the frame leaves, and they are no state that may wait in an outbox.
- **Beacons, baselines, chirality and stretch.** Each hop computes a new value from several neighbours' offers. They are routing protocols, not floods.
- **Batteries.** Relaying needs short common windows between wakes, which the news for teams will bring.

The stake is about 110 lines longer for it. The saving comes only when the handhelds' map and the uplink are written on it.
