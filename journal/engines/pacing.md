# Pacing real processes

## Problem

Stakes must see scheduled times, or a late machine would bunch their traffic and break the budget. But the work in a
round varies widely: with 20,000 stakes on 16 cores, rounds 2 to 9 took 3.9 s each and rounds 26 to 30 took 0.8 s.

## One machine

A fixed speed-up that holds through the cold start would leave that machine four fifths idle afterwards, so without
`--speedup` each slot starts when the last has finished. The supervisor waits only for stakes that are running: after
20 ms of silence it looks up which are frozen, and leaves them behind.

## Several machines

There is no barrier, so a late host has three choices.

- **Always catch up.** It loses no rounds, but a host frozen for an hour would publish an hour of backdated estimates, and
  its neighbours would drop all its frames as stale meanwhile.
- **Always skip.** Nothing is stale, but every hiccup costs wakes.
- **Catch up a little, then skip** (chosen). Three one-core machines at speed-up 40 had 5 to 8 late rounds each in 220,
  nearly all caught up: the one that was never stopped lagged by at most 2.1 s, or 1.4 rounds, and skipped none.

A host skips whole rounds, so that the same slots are not starved each time, and treats a gap in its own loop as a pause.

## What went wrong

The first version chose the round in which to join, booted its stakes, and then applied the rule above. On fresh virtual
machines booting 400 stakes took up to 13 s, so the hosts skipped about eight rounds before any stake had published. By
the record those stakes were running and silent, and `check` rightly found coverage of 0% from round 35 of a run joined in
round 32. On one machine, where booting takes a second or two, no test had shown it.

Now a host's first round is never skipped. A host that was launched before the start also begins at round 0 however long
it compiles, since it cannot be the replacement of one that has run. A test with a stake that is slow to boot covers
this, and the same case, repeated on four real machines, broke nothing.

That left a second gap. The audit found 2,944 stake-rounds with no row in a run of four hosts at speed-up 120, though no
crash or pause was in force. I suspected skipped rounds, but the only ones skipped lay inside declared pauses. Each of five
restarts had joined six rounds after its command was run, which is the 3 s that loading takes, and whoever declares a crash
knows only when they ran the command. For a replaced machine those rounds would count as not covered.

- **Tell users to declare the later time.** The manual did. Nobody who merely restarts a command will.
- **Load faster.** Imports take about 1 s and the kernels 2 s. At a high speed-up any remainder is still rounds.
- **Boot at the launch time and catch up** (chosen). A host may start up to 10 rounds behind, and must gain a round in every
  four or it skips as before. The same run now lacks 178 rows, all from a life that was killed again while it loaded.
