# Refilling lost disks

## Problem

A stake that lost its disk must have its readings back within 50 connected rounds, before the other ends lose theirs.
It does not know that it lost anything, nor who its neighbours were. Some of them are out of reach for hours.

## Telling the neighbours

A greeting repeated some number of times after boot is cheap, but no number is enough: a link can be dead for the whole
of it, and silence from a neighbour may mean either "nothing to send" or "not heard". So a restarted stake puts its boot
stamp in every frame for good, at two bytes a frame. Stakes that booted with the survey carry none.

The stamp also closes a race. A frame from before a wipe can arrive after the check has finished, and carry a reading
that its sender no longer has. Its stamp is the old one, and any change of stamp starts a new check.

## Check first, or just send

`python -m benchmarks.readings radio`; for the second row, `ledger_repair.begin` was replaced by `send`. Rounds until
every disk is whole, and bytes a stake, with 305 readings a disk:

| | a fifth get empty disks | a fifth get old disks | all restart with their disks |
| --- | --- | --- | --- |
| check first | 14 rounds, 369 | 14 rounds, 265 | 217 |
| just send | 9 rounds, 305 | 10 rounds, 309 | 1,668 |

Sending at once is quicker after a real loss, but a power cut would cost every stake 12 rounds of its whole budget, and
that grows with the season. The check costs five of the 50 rounds, and was kept.

Two refinements, measured on 100 stakes:

- An old disk holds the start of each history. Quoting the code of what it holds lets the neighbour find where that ends
  without another exchange. Together with quicker repeats, this took a repair from 23 rounds and 149 bytes to 14 and 105.
- When both ends have restarted, a check that matches one's own proves that the sender holds the readings. Dropping the
  second check took a mass restart from 345 bytes to 209.

## What went wrong

The first version named a list of readings by the same code in a check and in a history. A late *differs* for the check
then passed for the answer to the history sent after it, and if that was lost the readings were never resent. Seeded
runs with frames delayed by up to 100 s lost readings in 4 of 400, and the one that was traced showed this. Checks now have
their own codes and their answers are sent twice; the same 400 lose none.

Those runs let a stake send several frames in a wake, as the real one does. The test suite is harsher, and allows one.
With one 40-byte section a round, 30% loss and a restart every 45 rounds, the channel is full: 9 of 100 fresh seeds lose
a reading to a second disk loss, while none do with 200-byte sections. Four other orders of priority moved that little
(10 to 15 of 100, against 17 at the time), and most of them made many more acknowledgements late.

## A crowd's backbone

The outside audit put 250 stakes in range of each other, wiped half, and wiped the other half 56 connected rounds later. On the default radio, 252 to 387
acknowledged readings ended on no disk, as they did in release 0.2.0. Every stake of a crowd ranges to the same 16, so each of those had 125 disks to refill,
from about 5,700 bytes. A trace of their outboxes showed where the bytes went, and each row below adds to the one before unless it says otherwise.

| change | readings lost | |
| --- | --- | --- |
| as it was | 352 | a third of the bytes were framing |
| only: send up to five readings unasked | 51 | as a rule for all stakes, four already overloaded 40-byte sections in the property test |
| only: wait for full frames | 10 | |
| both, for a stake with errands for over 16 peers | 0 | but after a restart with the disks intact, the open share fell from 0.952 to 0.906 |
| full frames only once the errands are overdue | 0 | 0.954. When all restart with their disks, 0.758 against 0.790 before |

The same runs had 362 acknowledgements later than 30 rounds. I guessed that the backbone's own offers starved behind its answers, which was true and left
about 80. A trace of one stake showed the rest. A peer that said *busy* put off the repeat of a lost offer for as long as it stayed busy. And a restarted stake
spent its first six rounds on ranging, and said nothing for nine, so nobody knew that it needed a refill. With both mended none was late, but the extra repeats
cost a few readings again. So a stake in a crowd no longer reads a link again while the other end's beliefs have stopped. On four layouts with the wipes only 51
rounds apart, that took the losses from 2, 6, 0 and 12 to none.

The margin is thin, and the limit is physical: a larger crowd, or a longer history, holds more than a backbone stake can send in 50 rounds. Spreading a crowd's
links over more stakes would lift it, at the price of the one shared backbone that keeps a crowd's mesh stable.

## Too early for a stamp

A stake that was wiped and back within 1.25 rounds carried no stamp, and was never refilled. Forbidding readings until then would have cost every survey most of
a round. Its boot number changes anyway, so its peers now take that as a reason to check, at no cost.

## What the repeated audits added

- One of the audit's crowds of 250 still loses 3 readings, all between two backbone stakes. Crowds of 120 on poor radios still lose up to 3%.
- A backbone stake keeps no boot number for most of those that range to it, so the early wipe still lost 50 readings in a crowd. It now notes every sender's
  number for the first 8 rounds, and that run loses none.
- I held ranging back for the ledger only after a restart, thinking that the wider rule had doubled the campaign's misses of `recovery`. It had not (10 against
  9), and the three poor crowds lost 439 readings against 241. The wider rule is back for crowds. For all stakes, it pushed the traffic after a storm on slow ice over its limit.

## Holding no more than can be given back

The audit wiped a random half first. Wiping every listener first is far worse, since the 16 of the backbone then owe everything:
2,420 of 18,583 readings were lost on the default radio. No order of priorities mends that. Everything that the listeners get back must leave
those 16 radios, so the backbone has to hold less.

| option | why not, or what it gave |
| --- | --- |
| More hubs, chosen by hash | A patch needs its peers to list each other, and two backbones would be two meshes. Not tried. |
| Bystanders keep copies, or relay the backbone's | They can be wiped too, so the bound is the same. Not tried. |
| The hub refuses offers when full | The asker has used the reading already. Waiting for the answer would slow every cold start. Not tried. |
| Shorter tags in histories | A tag is half of a one-reading history, but three bytes would now and then put a reading on the wrong disk. Not tried. |
| Stop ranging when full | It would keep the promise for ever, with stale links on deforming ice. False confidence is worse. Not tried. |
| **The asker rations itself by the number that it hears, and the hub says when it is full** | Chosen. |

A second reading of a link takes its error only from 0.45 to 0.42 m, as most of it is the link's own bias. And a listener among 16 placed peers does nearly as
well with eight. So most of what the backbone held was worth little.

`python -m benchmarks.refills`, seed 1, readings lost when the listeners are wiped first. Each row adds to the one before.

| change | plain | frames | collisions | budget |
| --- | --- | --- | --- | --- |
| as it was | 2,420 | 1,891 | 236 | 1,035 |
| ration; a long refill before all else, in single frames; no check of an empty disk | 0 | 0 | 21 | 339 |
| wait until the crowd is counted; capacity from 24 rounds, not 30; hush a colliding crowd | 0 | | 12 | 0 |
| an offer to a restarted peer counts as a refill | | | 6 | |
| hushed listeners say nothing but their answers; fewer links where frames collide | | | 1 | |

What I had wrong on the way:

- **The count.** On a scarce radio, stakes spent their first bytes on ranging, so few said hello, so each thought the crowd small and linked to all 16.
  Seed 1 hid this once the wait was in; three of the next four seeds lost 31 to 353 readings. A stake now keeps a frame's bytes back until it has spoken.
- **The wait** helps only where links are rationed. Over the first 20 rounds of six layouts, it raised the open share of 250 stakes from 0.73 to 0.79, since few
  ranged a peer that was soon ousted. It lowered that of 140 stakes from 0.87 to 0.84, so it is not used there.
- **An unanswered offer may be an acknowledged reading.** Hushing those lost 40 readings where 2 had been lost.
- **The 17th stake.** A listener that had missed one of the backbone linked to the next lowest, which has a listener's share of the air. Of 16 runs with collisions,
  6 lost 20 readings in all. Counting until the number grows by under 7% a round, not 25%, made that 2 and 2. Giving 20 stakes the backbone's share made it 4 and 8,
  and giving it to any that is refilling, 4 and 4.
- **A short range list means that nobody else is in range.** Stakes at a crowd's edge took their one-way links to rationed listeners for mutual ones. On one
  layout that pushed the mesh about: the median error wandered between 0.5 and 1 m, against 0.3 m, and coverage fell to 93% in round 3. A listener now fills its list up.
- **Giving up on a check** after 15 rounds, and sending the history, only adds to a full channel. Answers that ask for readings now go before those that do not.

In the property test's 40-byte sections, the order of errands does matter after all, once refills may pass young offers. Of its seeds under 200, these many failed:

| order | failed |
| --- | --- |
| offers, then repairs | 15 |
| **offers ten rounds old, repairs, other offers** | 6 |
| the same at 15 rounds | 10 |
| as chosen, but checks last | 9 |
| as chosen, but repairs last until they are overdue | 11 |

On seeds 200 to 399, the old ledger failed 20 and left a reading on no disk in 11. The new one failed 10, and did that in 1. That harness ranges whatever the ledger says.

### Result

Seeds 41 and 42 played no part in any choice. Each row has six runs with wipes and two without. Before, then after:

| case | readings lost | open share with wipes | missed `recovery` | open share without | rounds to map |
| --- | --- | --- | --- | --- | --- |
| `plain` | 5,344; 0 | 0.649, 0.814 | 4, 1 | 0.962, 0.974 | 8 and 8; 7 and 5 |
| `frames` | 3,759; 0 | 0.451, 0.735 | 4, 1 | 0.944, 0.932 | 11 and 12; 12 and 14 |
| `collisions` | 528; 1 | 0.234, 0.481 | 2, 3 | 0.569, 0.740 | 66 and 106; 44 and 53 |
| `budget` | 2,111; 0 | 0.049, 0.313 | 4, 0 | 0.464, 0.723 | 107 and 131; 61 and 55 |

On 16 fresh seeds of `clusters-small`, the open share was 0.917 and 0.916, and rounds to map 12.3 and 11.2. CPU fell by 9% with over 120 neighbours. It rose by 5% with
up to 16, until the ledger learnt to skip an idle sync; on eight more seeds it was then level, with an open share of 0.925 and 0.922. State grew by 2 to 7 KiB. On one seed, the most restless stake moved 0.159 of its reach a round, against a
limit of 0.1; before, another stake of that layout moved 0.093. Both flip between two places in alternate rounds.

The price is in following a crowd that deforms. With 50 of 250 stakes surging a metre past the rest, `recovery` failed on four of five layouts, against none of
four before. Coverage stayed over 99%. Four probes a period, not two, failed on one of three and took 40% more readings, which brings the backbone's limit as much nearer.

## Refills that resume

`test_only_losing_both_disks_within_50_rounds_loses_a_reading` passed its 12 seeds partly by luck: 13 of 800 lost readings, all with 40-byte sections. Losses are too rare to tune by, so I counted the links that still
lacked something 50 rounds after a wipe, on the 209 such seeds under 400.

Traces showed three wastes. A restart at either end threw the refill away. The next check then differed, so everything was sent again, from the same start. And the emptier end sent its all to the fuller one too.

| | links late | runs that lost readings |
| --- | --- | --- |
| as it was | 218 | 7 |
| an oracle tells the sender what is missing | 45 | 1 |
| the answer to a check has a code for each sixth of the span | 276 | 7 |
| and that long answer always gets its room | 140 | 4 |
| and repeated answers get only what room is left | 117 | 1 |
| and a refill goes on when the peer restarts, with the check after it | 59 | 0 |
| **and the sender saves it on disk** | 25 | 0 |
| going on when the peer restarts, without the sixths | 100 | 0 |
| saved, without the sixths; no answer to a check while refilling its sender | 80 | 1 |

Four slices did about as well as six. Two-byte codes would miss a difference once in 65,000 slices, which a large survey reaches. Repeating checks sooner, sending them first, smaller parts of histories and a wider window gave 51 to 86 against 57.

On seeds 1,000 to 1,799, which played no part, the test failed on 32 before and 5 now; 11 lost readings, and now none. Links late went from 366 to 53. The five are still sending when the test ends. On seeds under 800, one
still loses readings. That channel is full, and the oracle loses some too.

The price: a disk that was rolled back gets up to a sixth of a history that it already holds, 321 bytes a stake against 257.

## The last links of a crowd whose frames collide

I had thought that these links lost all their tries. Traces of 28 runs showed that most had had no try until it was too late: a listener that wakes among many others can go unheard for 50 rounds, though it hears well.
With that mended, most of the rest were links of a stake just outside the backbone, which holds 40 links on a listener's share of the air. Links still lacking readings 42 and 52 rounds after the wipe, seeds 41 to 54:

| | listeners wiped | backbone wiped |
| --- | --- | --- |
| as it was | 23, 14 | 14, 1 |
| with resumed refills | 23, 7 | 17, 6 |
| and refill the unheard after 15 rounds, if most have restarted | 7, 3 | 14, 1 |
| **and the backbone's share for any stake with over 20 links** | 4, 0 | 12, 1 |
| the same, after 10 rounds | 5, 1 | 17, 9 |

Hushing for even one link, and no haste at the end, changed nothing on 28 more seeds. What is left is a listener whose 25 frames all collide.

On 96 double wipes with fresh seeds, 101 to 116 and 201 to 216:

| | before | after |
| --- | --- | --- |
| runs that lost readings; readings | 13; 19 | 2; 3 |
| open share | 0.411 | 0.394 |
| missed `recovery` | 38 | 38 |
| broke `honest`, both on seed 114 | 1 | 1 |

Refilling the unheard costs most of that open share, probably since the crowd stays hushed for longer.

## A backbone stake that nobody heard

I still took the last losses for frames that all collide, and gave a refill in its last 30 rounds the backbone's share of the air, and then a second copy of each frame. Seeds 45 and 47 lost readings whatever I did.
A trace showed no errand at all. The listener had not heard one stake of the backbone since its wipe, and had heard too few of its other peers restart to presume anything. Seeds 41 to 48, with the listeners or the backbone wiped first:

| | readings lost | back after 36 rounds | open share | missed `recovery`, of 16 |
| --- | --- | --- | --- | --- |
| as it was | 3 | 33 | 0.367 | 2 |
| the backbone's share for a late refill | 5 | 10 | 0.344 | 7 |
| and each frame twice | 3 | 23 | 0.336 | 6 |
| **only: refill any unheard stake of the backbone** | 0 | 34 | 0.367 | 3 |

On seeds 101 to 116 and 201 to 216, with the backbone or a half wiped first, 3 of 64 runs lost readings before and 1 after. That could be chance, though the traced cause is gone. `recovery` missed
11 and 12 times. With the listeners first, none of 32 runs lost any. The run that still does, seed 210 with the backbone first, was not traced.

## A surge within a crowd: not mended

The survey is the `fast` crowd of `benchmarks.refills` without wipes, on ice that moves 12 m a day, for 282 rounds. Its first 50 stakes move twice as fast
in rounds 100 to 220. Three things add up to the missed `recovery`, and the ration is only the first.

- **Probes come round too slowly.** Sixty rounds after the surge, a surged listener's ranges have followed 77 to 79% of the change. The other listeners'
  ranges to surged backbone stakes have followed 52 to 61%. With every stale link read again, both follow about 85%.
- **Averaging lags.** A reading fades over 58 rounds on this ice, so even the backbone's own ranges have followed only about 70% after 20 rounds.
- **The crowd's shared error wanders** by 0.2 to 0.3 m without any surge, and the promise allows 0.1 m. A run with a lucky ten rounds before the surge
  can fail whatever the links do. A tree from before the ration held on six layouts of six. But on seeds 1, 4, 5 and 6 its median error before the surge averaged
  0.51 m, against 0.41 m now, and the episode's error in the last ten rounds 0.50 m, against 0.61 m.

A listener can see, at no cost, how far the mesh has moved each peer relative to itself. I call a link *strained* when that distance has changed. *Own error* is the
surged stakes' median error once the crowd's shared error is taken out, 50 to 60 rounds after the surge. It is about 0.26 m before. Seeds 1, 4, 5 and 6:

| option | missed `recovery` | own error, m | readings |
| --- | --- | --- | --- |
| before the ration | 0 | 0.27 | 46,500 |
| as it is | 4 | 0.36 | 11,700 |
| read every stale link | 2 | 0.29 | 28,300 |
| read a link strained by 0.22 m | 4 | 0.30 | 13,300 |
| read all links when one is strained by 0.3 m | 3 | 0.27 | 17,100 |
| the same, and forget the readings before that | 4 | 0.26 | 17,500 |
| fade readings over 0.35 m of the fastest ice, not 1 m | 3 | 0.34 | 11,600 |
| read a strained link, and fade over 0.35 m | 1 | 0.29 | 13,800 |

The sixth row undoes the surge within the crowd and still misses every time, which shows how much the shared error decides. I took the last row to fresh seeds,
with the quicker fading only for stakes that hear over 64 others:

| | as it is | with the change |
| --- | --- | --- |
| surge, seeds 11 to 26: missed `recovery` | 7 of 16 | 4 of 16 |
| own error before the surge, and 40 to 60 rounds after | 0.34, 0.42 m | 0.37, 0.34 m |
| median error of all stakes, 40 to 60 rounds after | 0.632 m | 0.629 m |
| readings | 11,700 | 14,300 |
| readings without a surge, seeds 11 and 13 | 10,200 and 10,300 | 11,100 and 14,700 |
| `fast` with wipes, seeds 51 to 56, 12 runs: readings lost; missed `recovery` | 0; 0 | 0; 2 |
| `clusters-small`, seeds 701 to 704: open share; final error | 0.899; 0.86 m | 0.899; 0.90 m |
| the same for 150 rounds with a bound of 25 m a day | 0.931; 0.63 m | 0.931; 0.76 m |

It was not kept. Seven against four could well be chance, and the map as a whole is no better. The extra readings are certain, and bring nearer the hour at which
the backbone can no longer refill its listeners. A mesh that is still settling looks strained too, which is the likely cost on seed 13. The shared error is the thing to work on next.

Seed 13 shows a worse fault, with no surge at all. Its median error is 2.2 m at round 40, and stays near 1.6 m, nearly all of it shared. Coverage falls under 90% in round 114, and to 59% at worst,
which breaks `honest`. With the change it falls to 72%. The tree from before the ration has 0.9 to 1.3 m and keeps 97%, but differs in its anchors and vectors too. The crowd was [spinning](../localization/defence-against-loops.md#a-crowd-that-spun).

## The protocol as built

A stake cannot tell whether its disk is complete. So one that boots after the survey's first 1.25 rounds puts a
*stamp* of its boot time in every frame. A neighbour that sees a new stamp or boot number makes sure of their *log*,
which is all that the two keep for each other:

- If the disk was empty, it sends the log, newest first.
- Otherwise it sends a *cursor*: how many readings it holds, and the sum of their hashes. The end that holds more
  works out the missing run from that. If each lacks something, both send everything.

Beliefs go first, until a refill would end later than round 25. Then it takes all the stake's bytes. Where a crowd's
frames collide, new readings wait for all refills, and neighbours that stay unheard are presumed to have restarted too.

**A second copy.** When a peer has been unheard for 22 hours, the uncollected part of its log goes into a neighbour's
log too. Two ends that have drifted apart choose the same keeper if they can, and a keeper passes copies on to an end
that it hears. An end that has not heard its keeper for 32 rounds takes another.
