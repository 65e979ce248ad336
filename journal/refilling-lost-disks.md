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
