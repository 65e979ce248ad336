# Restarts undid refills

Entry: L33

**Traced by** an independent tester (a model), on the worst bench of `test_only_losing_both_disks_within_50_rounds_loses_a_reading`: one 40-byte section a round, 30% loss, 100 s of jitter, and a restart of each stake every 45 rounds.

**It was no limit.** A late link lacked 12 to 29 readings, or four frames' worth, and its giver's frames were often idle or held other things.

| waste | fix |
|---|---|
| A giver's restart forgot what was owed. A half-done refill has several holes, so the cursors then forked, and both ends sent everything, newest first, again | the giver keeps the names on its disk |
| A taker's restart made the refill young again, so it was never late | it keeps its age |
| Each of a comparison's three legs waited four rounds for a repeat | an old repair, or word that readings are lacking, goes in every round |
| Readings known to be missing waited behind cursors to stakes that lacked nothing | they go first |
| New readings and their answers took half of each frame | one at a time, while any repair is over ten rounds old |

Rounds until one link is whole, on the same 72 seeds, about 6,200 links. The first four trials were patches to the bench's ledgers.

| | over 30 | over 36 | over 42 | over 50 | acknowledged in a run |
|---|---|---|---|---|---|
| as it was | 132 | 52 | 16 | 7 | 1,073 |
| age, every round, and first | 76 | 26 | 9 | 2 | 1,039 |
| those, and one at a time | 46 | 15 | 7 | 0 | 968 |
| those three, and kept on disk | 35 | 11 | 4 | 0 | 1,045 |
| all five | 18 | 4 | 0 | 0 | 973 |
| **all five, as built** | 30 | 3 | 1 | 1 | 985 |
| as built, on 100 fresh seeds, 8,633 links | 48 | 9 | 3 | 0 | 979 |

The old rate would have shown ten times on the fresh seeds. None of the 172 runs lost a reading. In one, seed 50346, an echo was still under way at the end.
Taking no reading at all from the fifth round of a repair gave about as much, for a quarter fewer readings.

**A tail remains,** about 1 link in 15,000 on that bench: the one late link took 52 rounds, and its ends restarted three times. A reading goes only if the other disk is lost within those last rounds.
Where frames collide nothing was changed, since ages there time the crowd's hush.

**Cost.** One more sync in each wake in which a refill advances. On the scoreboard, `restart-kept` (seeds 1 to 5), `restart-empty` and `heavy-loss` (1 and 2) keep their open shares within 0.001, and their errors within 0.01 m.
`restart-kept` missed `recovery` on seeds 3 and 5 before, and now on seed 1 too, with a median error of 0.593 m against a limit of 0.580. That miss was not traced.

**Tests.** The last three of `tests/stake/ledger/test_load.py`, and seed 30403 of the property test.

## Still open: a full log at twice the stated loss

Two stakes that are told of 30% loss fill their link with 87 keys, and one is wiped. There is no other restart.

| true loss | 30% | 45% | 60% | 75% |
|---|---|---|---|---|
| refills over 50 rounds, of 8 | 0 | 0 | 4 | 8 |

If the loss begins with the wipe, as a `loss` fault may, no design can help: until then the stakes have the inputs of a sound radio, and 50 rounds at 75% deliver 1,530 of their 2,190 bytes.
If it was always there, they could have measured it, and taken less. That is not built. The share of offers that are answered would show it, but a busy hub, an outage and a restart look the same,
and a wrong guess leaves an aged survey full for days. `test_a_stake_whose_link_always_loses_70_percent_takes_no_more_than_it_can_give_back` is an expected failure.
