# A cursor without memory

## Problem

The ledger had seven kinds of record, saved its refills on disk, and [found an old disk's gap by sixths](refilling-lost-disks.md#refills-that-resume). Normal points, collections and second copies
would each have touched all of that. The proposal was an append-only log for each direction of a link, and a cursor: "I hold this life's log up to n".

## Options

| option | what it gave |
| --- | --- |
| Seven kinds of record | Built; the last of it is commit 507720d |
| A log and a counter for each life | Not built. A stake cannot tell a kept disk from an old one, so every restart opens a new log, and the cursor grows for ever. Collected readings need a second cursor, and disks of 0.6.0 have no counters |
| A cursor in time, saved by the receiver | Not built. A wiped stake takes new readings at once, so it holds both ends of the log and lacks the middle |
| **A count and a sum of hashes** | Built (commit 9a2c833), and kept |

A lost disk, an old disk and a refill that works down from the newest all leave one unbroken run missing. The count gives its length. The sender tries each place for it against
its own running sums, and one fits. Nothing is saved, so it survives any restart, and old disks need no numbering. If nothing fits, both ends send everything, which the limit allows for.

`python -m benchmarks.readings radio`, with 300 single readings a disk. Rounds until whole, and bytes a stake:

| | seven records | batch, cursor and answer |
| --- | --- | --- |
| a fifth get empty disks | 8; 301 | 13; 312 |
| a fifth get old disks | 15; 321 | 14; 290 |
| all restart with their disks | 197 | 218 |
| a new reading, bytes | 23.1 | 23.5 |

So it is no cheaper on air, and the package grew from 1,700 lines to 2,270, against a hoped-for 850. About 700 of those are new work: packing bits, admission, collections and copies. The protocol itself
is smaller, but most of the old lines were retry rules and they all stayed. What it bought is that a second copy or a collected reading is just another entry of a log.

One batch that overtakes another leaves two runs. With 40-byte sections and a restart every ten rounds, that sent refills back to the start in 3 of 10 seeds. The search now also tries one hole,
and what was known to be missing goes first.

## Who acknowledges a submission

The receiver must be able to refuse, or twelve neighbours can fill it at once. But an earlier life of the receiver may have acknowledged the very offer that it now refuses. I first had the sender insist on
such offers. A restart two rounds into a flood then filled the receiver to 1.3 to 1.5 times its limit. Smaller windows would only have lowered that.

Now the asker acknowledges a submission, on the answer (commit 28af271). An unanswered one was promised to nobody. The same floods stop at 85%. Clients wait no longer, since they always waited for the answer.

Keys were most of a submission's bytes. A UUID in its own alphabet of 17 signs takes 19 bytes for 36, which makes a flood 60% quicker and leaves room for as many more.

## Second copies

Each end copies a log to a neighbour when the other end has been unheard for 22 hours. If they chose different neighbours, one wave could take one end and the other's keeper, unseen, and the next wave the rest.
So both rank the neighbours that list the other end by the same hash. That still lost one link of `pile-14-days`, whose keeper seems to have drifted away just before the waves. An end now replaces
a keeper that is silent for 32 rounds, and keepers pass copies on to the other end (commit 437594f). A stake that has heard nobody waits 20 rounds first, or the end of every long storm would bring a flood of copies.

## Repair and the map

A refill used to take the whole radio from its fifth round. Now it gets what beliefs leave, until it would end after round 25. With half the disks wiped on day 10 of fast ice, the map reopened in 14 rounds, against 87.
Most of that is the smaller history.

## Crowds whose frames collide

`python -m benchmarks.refills collisions`. A listener has some 20 frames in 50 rounds, of which about a third arrive, so now and then one link misses them all. Each row has fresh seeds.

| | runs that lost readings | what the traces showed |
| --- | --- | --- |
| hubs with as many links as in 0.6.0 | 4 of 96 | too few tries |
| a hub's share of the air for any refill over 14 rounds old; checks after a boot during the hush | 2 of 13 | holders that never heard the wiped stake |
| the unheard are presumed wiped after 24 rounds, if a fifth were | 1 of 14 | the map's gossip took half of each stake's bytes |
| the gossip waits; the hush ends after 15 rounds | 3 of 11 | nine in ten listeners took the hub's share, for all their records, and 17% of frames arrived |
| **that share after 24 rounds, for the ledger alone; no checks by hushed listeners; 15% fewer links** | 2 of 128, one reading each | 20 to 28 tries, all lost |
| answers at once, in short frames | 4 of 32 | not traced |

So it is no safer than 0.6.0, which lost readings in 1 of 96, and the aim of none is missed. The map is worse too: an open share of 0.17 through the two wipes, against about 0.35, and `recovery` fails in 58 of 96
against 38. A restarted listener now claims nothing until it has ranged again, and it cannot range during the hush. Without wipes the open share is about 0.53.

Most of the load is readings that have arrived but whose answers have not. A hub that named all its holders in one record would end that. It was not tried.

## The last links, again

Losses were too rare to tune by, so I counted the links that still lacked a reading, and the bytes on air by kind. The count fell by only a fifth a round, though a short frame passes half
the time. Three things were behind that.

- **Haste was dated from when the holder heard of the wipe,** up to 23 rounds late. The stamp gives the time of the restart.
- **The hush lapsed,** because each holder owed too little to keep it up, and hubs never kept it at all. Their answers rode in frames of 200 bytes with their beliefs, and few of those pass.
  In one run 200 links were still repeating when 6 lacked anything.
- **Stakes are spread unevenly over the eight slots.** One slot had 24 stakes, six of them hubs, and one hub's frame in ten passed. Many of the other frames were announcements.

Links that lack a reading so many rounds after the backbone is wiped. Each row adds to the one before.

| | runs | 24 | 30 | 36 | 44 |
| --- | --- | --- | --- | --- | --- |
| as it was | 32 | 557 | 201 | 24 | 7 |
| haste from the restart; a tenth of any stakes restarting calls the roll at round 15 | 32 | 537 | 133 | 23 | 6 |
| any repair 12 rounds old hushes the crowd, up to round 44 | 32 | 250 | 40 | 7 | 2 |
| the same on eight seeds, the four worst among them, with every answer repeated | 8 | 82 | 12 | 3 | 0 |
| hushed hubs send no beliefs | 8 | 85 | 15 | 3 | 0 |
| and answer in every round | 8 | 24 | 1 | 0 | 0 |
| **and announcements come every sixth round** (commit c314d0c) | 8 | 25 | 2 | 0 | 0 |

The last row is for the crowded slot, which had half its crowd wiped: 13 links at round 36 became 1. Five repeats of each answer in place of two gained nothing.

On 240 fresh double wipes (seeds 501 to 516, 601 to 632 and 901 to 932) nothing was lost, and the slowest reading was back in 40 rounds. The map pays: its open share through the two wipes is 0.08, against 0.17
on other seeds before. `recovery` fails as often, in 55 of 96.

The restart's time matters on any radio. A holder that began a new life in the 18th round of a full refill took it for a young one, and finished in 43 to 58 rounds. It now takes 29 to 45 (commit 47e34a7).

## Scarce radios

At 900 bytes an hour, a stake with 12 wiped neighbours lost readings in 1 run of 16, and took 39 rounds at the median. A trace showed that the map's frames took half of each wiped stake's bytes, that
the holder went on ranging, and that its frames of 62 bytes were half overhead. With those three mended the median is 24, the slowest 36, and 48 fresh runs lose nothing. They were not measured apart.

The limit had assumed 30 rounds of bulk on any radio. It now leaves time for the last link's repeats, which lowers it under about 1,500 bytes an hour and ends it at 630. Such a survey maps
nothing until its rounds are made longer.

At 2,000 bytes an hour the radio counted as ample, so a hub could not refuse, and a crowd filled it to 160% before hearing that it was full. In 36 runs with the listeners wiped nothing was lost,
but the slowest refill took 38 to 48 rounds. Letting hubs refuse (commit 12da7d9) left them 130% full and made that 40 to 49 on other seeds, with an open share of 0.05 against 0.08: refused listeners
keep asking, and the hubs pay for the answers. Keeping ranging and the map out of these refills too made it 35 to 45 on the same 36 seeds. That is still the thinnest margin of any crowd. These wipes fall in the first
hour, whose limit is four fifths of the usual though its rounds have only two thirds of the bytes.
