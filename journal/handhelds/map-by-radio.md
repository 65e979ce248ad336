# Getting the map to a team by radio

## Problem

The central map reads every stake's record. A team has one radio, and about eleven stakes in range of it. Within 5
rounds of switching on it should have 90% of the clear ground within 2 km, it must not be shown unsafe ground, and the
stakes may spend 900 bytes an hour on this, and little CPU.

A stake wakes once a round, in one of eight slots. We expected news to cross 170 m a round among relays; it crosses
about 115. So 2 km is 17 rounds one way, and no question can go there and back in 5.

Figures marked "placed" are from stakes that are told their places and spend 30 bytes a round on other things, which
takes the estimator out of the comparison. Coverage is the share of the central map's clear ground, within 2 km and
joined to the handheld by live links, that the handheld shows.

## Gossip ahead of need, or a query

Both use the same editions and tiles. In the query design (commit 0b1d0f3) stakes are dormant until a handheld's query,
flooded along a corridor or over a disc, asks for the next two editions. 3,000 placed stakes, 200 rounds, fresh layouts:

| | gossip | query |
| --- | --- | --- |
| no handheld: bytes an hour; microseconds a wake | 700; 16 | 0; 2 |
| one handheld: rounds until it has 90% of its map | 1 | 47 |
| one handheld: bytes an hour, over the run | 780 | 290 |
| 20 in a valley: rounds, median and worst | 1, 2 | 12, 67 |
| 20 in a valley: coverage after 5 rounds, median and worst | 93%, 92% | 75%, 0% |
| 20 in a valley: bytes an hour, over the run | 790 | 1,090 |
| 20 on a branching outline: coverage after 5 rounds | 85%, 83% | 63%, 0% |

A query is free until somebody needs the map, and then keeps them waiting most of an hour. One that started an edition
at once would save 18 rounds on average and still need about 35. Only those who switch on where another has already
asked are served in time, and twenty floods cost more than the gossip. We kept gossip. Its price is paid all season.

## What travels

Stakes send words in an edition's first two rounds, and their own cells in the third. About half are relays. They gather
each tile until round 9, and then pass it on until they have heard or sent it three times. A radio that still lacks a tile in
round 23 or 26 asks for it.

**Bitmaps, not borders.** Polygons have few vertices but no cheap merge that ignores order. A tile is a set of bits that
only grows within an edition, so a merge is an OR. A tile that is all clear takes 2 bytes, and a border tile about 7.

**Editions, not a trickle.** Riding on heartbeats, news would move a hop in several rounds, and a word that lasts 90
rounds would expire on the way. Editions put the news of 80 tiles in the same few frames. They also make the expiry one
number: a stake vouches only if it would last 64 rounds at its `growth_m_per_s`. On fast ice that shuts out reaches
above 3.7 m, about 3% of the stakes in round 30 and fewer later.

**A vouch is safe alone.** A stake leaves out every cell where a stake that does not vouch may stand, including those
that it knows only by its neighbours' reports, since 3% of links are dead. A lost frame then loses ground, never a veto.
We did not let stakes veto each neighbour that they miss: three stakes in ten have a dead link.

Each change by itself, on 6,000 placed stakes:

| change | bytes an hour | coverage: median, worst |
| --- | --- | --- |
| editions of 30 rounds, released in round 7, 4 copies | 1,041 | 94.8%, 86% |
| released in round 5: unfinished tiles chase each other | 1,326 | 94.8%, 93% |
| 3 copies | 949 | 94.8%, 82% |
| 44% relays in place of 51%: each repeats more | 1,050 | 94.8%, 79% |
| editions of 36, released in round 9, 3 copies | 771 | 94.8%, 78% |
| then released in round 11 | 762 | 94.7%, 77% |
| instead: every relay sends news at least once, and asks for what the last edition had | 868 | 94.8%, 86% |

Without the last, a test lost a hazard for a whole edition: the tile died on the one link between two groups of relays.
An apron of 4 m raised the median from 93.7% to 94.8%. What is left is the cells' edge, about 25 m along every border, so
narrow ground does worse: 85% on a branching outline, 59% with six neighbours, 44% on a traverse.

Tiles as Python integers cost 44 microseconds a wake. Kernels made that 24, and a shorter path for a relay's wake 18.

At first the map took only bytes that the survey left. On fast ice there were none for 70 rounds, and handhelds showed
0.2% of the stakes. A set-aside of half the refill gave 78%, but starved young meshes, so they set nothing aside.
That leaves the editions before round 60 nearly blank, and one drawn in round 66, just before the mesh settles, was lost
too. Moving them from rounds 15, 30 and 66 to 20, 40 and 76 brought the first whole map from round 115 to round 90.

## Cost

`frostmark` took 1,204 bytes an hour against 900. Recanting only 20 rounds ahead of need, and setting nothing aside in a
young mesh, left 1,139. A count by round and kind showed where they went. A relay holds about 290 bytes of tiles, and sends
each 1.2 times. But tiles arrive from every distance, so it sends a frame in nearly all of 17 rounds, and framing is half
of the spread. Apart from that there were three wastes:

- **Late pieces.** Stakes that settle in round 70, or an hour after a storm, sent the cells that they had been holding. Each
  changed a tile, and each change was a flood over 2 km. Such an edition cost twice a calm one.
- **Mends.** Some tile of 70 had always shrunk, so nearly every relay asked twice, and every answer repeated all tiles with bars.
- **Duty copies.** Every relay sent every tile at least once.

To try changes in 20 seconds, I replayed 9,000 of `frostmark`'s recorded estimates to the atlas alone, for two calm editions:

| change, by itself | bytes an hour | coverage: median, fifth percentile |
| --- | --- | --- |
| none | 989 | 94.8%, 92.4% |
| a duty copy only at home and of hazards (kept) | 927 | 94.8%, 92.5% |
| that, and 2 copies | 875 | 94.3%, 88.5% |
| a slight gain of clear cells is no news (kept, at 4 quads) | 983 | 94.6%, 92.3% |

In a first series, whose base was 1,012, fewer relays (47%) gave 977, and fine cells only within 2 ranges 985. Resting a round
between frames gave 1,186, since tiles then set out unfinished. Keeping the other stakes' cells off the air gave 1,452: holes cost bytes.
I then blamed lost words for some 80 small holes in each map. That was the replay's first edition alone; the second had 15.

A replay has no late pieces, so the rest was measured on whole runs. An edition's ordinary tiles now stop 8 rounds before the
next begins, and a mend names its tiles and their weight, so that only a radio that holds more answers. With the two changes above:

| | bytes an hour | frames | coverage after 5 rounds: median, worst | later |
| --- | --- | --- | --- | --- |
| `frostmark`, seed 18001, before | 1,139 | 22.5 | 91.6%, 63% | 92.4% |
| after | 745 | 17.4 | 91.2%, 80% | 92.3% |
| 1,500 stakes in a storm, before | 1,053 | 22.2 | 69% | 71% |
| after | 596 | 14.6 | 58% | 65% |
| after, but starved stakes vouch and late pieces go | 826 | 19.0 | 68% | 67% |

The last row brings a map of the near ground from about round 72 rather than 85, for 39% more bytes, and was not kept.
The CPU's profile is flat. A replayed storm went from 22 microseconds a wake to 20, and whole runs show no gain (39 and 38). Longer editions on slow ice would save both in
proportion, but silent ground would stay clear, and closed ground closed, for as much longer. I did not build them.

**Open share**, against the same run with no map, two seeds each: -0.0017 where a quarter of the stakes restart, but
-0.055 with six neighbours. Giving no word while a young mesh needs every byte halved the map's bytes there, and left -0.047
(-0.020 over eight seeds). On 1,500 stakes in a storm it is -0.0006.

**Stakes planted in the first hour** map slowly with or without the map. Of 200 planted at 1,000, 1,500 and 2,400 s, on two seeds, 90% were
usable after 18 to 48 rounds, against 16 to 47 without it, and 8 from time zero. A new stake cannot tell itself from a wiped one that has
spent [the rush](../radio/budget-without-a-disk.md#front-loading), so it gets 92 bytes a round. It now repeats its recant only if it has heard of a map.

## Coverage after faults

Under random faults the median handheld has a third of the central map. A mesh that was shaken steps in every round for an hour, and leaves the
map nothing. Three attempts, on seeds 1 to 12 of 400 stakes:

| | coverage: after 5 rounds, later | unusable on clear ground | open share | bytes an hour |
| --- | --- | --- | --- | --- |
| as kept | 2.5%, 36% | 0.10% | 0.8896 | 380 |
| the map may take a busy bucket down to 30%, and starved stakes vouch | 13%, 37% | 0.16% | 0.8894 | 487 |
| a quarter of a busy refill is set aside after the first hour (commit 81466c6) | 11%, 49% | 0.16% | 0.8871 | 473 |

The third attempt was the first set-aside, above. None comes near 90%. The best costs more open share than the whole map may, and shows
more ground just when the episode's next restart is due. Most of these handhelds are also switched on before the first whole map.

**Small surveys on fast ice.** Their median reach is 3.1 m, so after a fault 23% of the stakes could not vouch for 64
rounds. Shorter words for those stakes would need a second plane of clear cells, and more bytes.

## Restarts

In the storm, a word's expiry alone keeps the map safe. Under random faults it did not: a restarted stake publishes the
survey's circle, and takes 5 to 30 rounds to find its place again, while its word is still out.

### Doubt in tiles

Share of the stakes on clear ground that were unusable, over 16 campaign seeds of 400 stakes with 20 handhelds each:

| design | all | median handheld | worst |
| --- | --- | --- | --- |
| a restarted stake recants, and its neighbours bar its place | 5.5% | 0.89% | 41% |
| recants repeat; a handheld drops what doubt walls off, and all if it hears nobody or its neighbours restarted | 1.3% | 0.17% | 12% |
| the wall no longer leaks round the glacier's edge | 0.92% | 0.16% | 10% |
| not kept: stakes also bar four or more neighbours that fall silent together (commit c59237b) | 0.80% | 0.13% | 10% |

I concluded then that no radio could meet 1 in 1,000. That was wrong: it assumed that a handheld learns of each stake in turn.
On commit e527d53 the same seeds gave 0.42%, and seeds 1 to 48 gave 0.61%, which divides so:

| by | points of the 0.61 |
| --- | --- |
| disk | kept 0.46, old 0.10, empty 0.03; no restart at all 0.03 |
| selection | a circle 0.37, a list of ids (mostly a patch with wrong clocks) 0.10, all stakes 0.06, a scatter 0.06 |
| rounds since the stake became unusable | the first 0.16, the second 0.09, the third to fifth 0.17, later 0.17 |
| downtime | under 2 rounds 0.38, 2 to 16 rounds 0.09, longer 0.11 |

So most of it came long after the first news could have. Doubt went by relays alone, in tiles that busy stakes could not pay for, and one gap
in the wall left a whole patch clear for 12 rounds and more.

### The floor

`benchmarks/handhelds/floor.py` floods the first restart of each fault through the run's real wakes, by every stake, with no loss and no
budget, and lets a handheld show nothing from then on. What it has shown until then, no design could have taken back. That was 0.042 of the
0.61. Knowing of every crash within 6 rounds would halve it, and within one round would leave 0.009, for 780 bytes an hour of heartbeats.

**Keeping the claim** would lower it, and the contract lets a moved stake mislead for two rounds. But a stake cannot tell a kept disk from an old
one, after which it must start from the survey box, so its first wake is lost either way. And inside a patch, no range shows within two rounds
that the patch was not replanted whole. That leaves one round to gain, for a sync of the region, so I did not build it.
**Shorter words nearby** do not help either: a word would have to be renewed about every round.

### Alerts

A restart in a crowd says that more have restarted, wherever they are. So a handheld need not learn where. An alert takes back an edition's words beyond
0.8 of the distance to the nearest such stake. It is 22 bytes, every stake passes it on in its next wake, and radios keep the nearest. The wall is gone.

| seeds 1 to 48, each row on top of the last | unusable on clear ground |
| --- | --- |
| doubt in tiles | 0.61% |
| two neighbours without places raise an alert (the 12 worst seeds: 44,000 stake-rounds became 10,500) | |
| a recant's bytes come first, it needs no right clock, and a handheld shows nothing for 3 rounds after the first news (9,000) | 0.127% |
| a rumour of one stake goes two hops, and whoever hears of a second raises the alert | 0.106% |
| five peers that give no word and send nothing else start a rumour too | 0.081% |

Alerting on a single restart gained a third on the worst seeds, but one watchdog would then close 12 km². Rumours get most of that gain.
Silence catches what no restart could announce, such as one inside a partition. It is tested once in an edition, when every stake owes two words.
Between those, a stake is heard only every 10 rounds, and among 6,000 stakes four would always seem silent together.

Two stakes were too few for an alert. In a replay of `frostmark`, a few stakes that restarted by mistake voided the maps of 24 handhelds in 40.
Now two only send a rumour as far as the map goes, which blanks it for about five rounds, and their own ground is barred. An alert takes four (commit a5902b5).

### On fresh seeds

Seeds 1 to 48 had guided the design, and flattered it. With 400 stakes:

| seeds | unusable on clear ground | floor | runs over 1 in 1,000 |
| --- | --- | --- | --- |
| 101 to 164 | 0.095% | 0.056%, counting partitions and silences | 8 of 64 |
| 201 to 280 | 0.111% | 0.028% | 16 of 80 |
| 281 to 328, at commit 8ad5d28 | 0.046% | 0.021% | 5 of 48 |

Weighted by seeds that is 0.09%. So small surveys are at the target and not safely under it, and the floor is not reached. In the first batch 0.062 of the 0.095 fell in a stake's first two rounds,
and 0.034 while most stakes beside the handheld were down too. A recant waits 11 s for an empty bucket, frames are lost, and a rim that is down remembers nothing.
Not tried: a handheld that gives up sooner when most of its neighbours fall silent, and stakes that probe silent peers, which could halve the floor.
With 20,000 stakes it was 0.033%. [The manual](../../docs/handheld.md#measured) has all the figures.

## Opening

A stake has about eleven links. An even strain has three parameters and a jump across a line two more, so the test asks
much: 5 sigmas, more opening than slip, and 1.5 times the strain. A link's own rate rests on its last 8 readings, which
with long rounds is under a day, and found nothing at 30 cm a day in 6 days. A trend that forgets over 5 days did:

| ice, m a day | crack, m a day | days | stakes beside it that raised `opening` | first after | others |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.3 | 6 | 14 of 34 | 2.0 days | 0 of 216 |
| 1 | 0.1 | 12 | 12 of 36 | 5.8 days | 0 of 214 |
| 14 | 3 | 1 | 18 of 41 (own rates alone) | 0.4 days | 0 of 459 |
| 14, with shear margins | none | 4 | | | 0 of 400 |
