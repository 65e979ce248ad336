# Is the ledger worth shrinking?

## Problem

From round 16 to round 60, and after a storm, a stake spends all the bytes that it has. Any that the ledger gave up could
carry beliefs.

## What it takes

Bytes a stake and round in the ledger's section, with its two-byte head, and in brackets all that the stake sends. Sim
engine, seed 201; the cases are those of `python -m benchmarks.acknowledgements`.

| case | rounds 1-15 | 16-60 | 61 on | the silenced stakes, for 60 rounds afterwards |
| --- | --- | --- | --- | --- |
| `plain`, 1 m a day | 8.3 (221) | 0.0 (103) | 1.1 (54) | |
| `silence`, 14 m a day, four hours | 8.0 (222) | 2.8 (103) | 3.1 (110) | 5.1 (141) |

Ranging takes nearly as much again. Frames sent for the ledger alone add under 0.1 bytes while bytes are short, since a
frame is going anyway, and 0.4 to 1.1 later. A reading costs 25 to 27 bytes with its answer and repeats.

## Options

By arithmetic, a shorter tag, answer and time would save about a quarter of that: under one byte in rounds 16 to 60. A
shorter tag makes a false acknowledgement likelier, and a shorter answer a reading that is never acknowledged.

So the most that any format could gain was measured first, by refunding every ledger byte to the budget. Four fresh
layouts of 500 stakes on 14 m/day ice, 150 of them silent for 100 of 240 rounds; error and reach are the medians over
the last 30 rounds.

| ledger | open share | error, m | reach, m | ledger bytes a round after the silence |
| --- | --- | --- | --- | --- |
| as it is | 0.966 | 0.57 | 2.33 | 5.3 |
| free | 0.966 | 0.57 | 2.34 | 5.2, refunded |
| answers wait four rounds for a frame, not two | 0.966 | 0.57 | 2.34 | 5.2 |

## Choice

Leave it. A ledger that cost nothing would gain nothing that these runs can show, so no cut is worth a new wire version
or a weaker check. The 27 bytes of each frame's header and overhead are some ten times as much.

## Details of the frames as built

- A stake logs its count of dropped frames each time that it doubles. In a crowd it leaves unopened, and so unchecked, the frames of a
  known non-peer that neither name it nor show a new boot number or boot stamp.
- A restart that keeps its boot number leaves its old state with its peers, though its boot stamp makes them repeat theirs.
- A beacon's position noise includes a loose tie to the anchor's peers, and each hop of its road is rounded up. A weakly linked anchor's
  tie point is sent as the other anchors have checked and completed it. A pose from a loose hinge starts with a longer road.
- `0c a6a5a4a3a2a1 01 01 3412 0000 06 00` and a checksum: the stake at a1a2a3a4a5a6, 1,165 m up, withdraws its belief in the first
  message of boot 1.
