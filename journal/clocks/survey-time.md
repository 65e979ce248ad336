# One time that never jumps

## Problem

Release 0.6.0 took its clock for the time. In `tests/cases/clock-restarts-at-zero` a stake's epoch fell from 3,541 to 14, its age
stopped counting, and it never rejoined. In `clock-day`, `widening` broke. The budget refilled by the clock, so a step forward was
an hour's bytes for nothing. Time is read in the ledger, the beacons, the links, the budget and the regions, and none of them
can be made safe against a jump by itself. So one module gives all of them one time, and they did not change.

## Within a life

The boot timer carries the time, and the clock only gives its first value. With 20 of 50 stakes stepped by a day, by -1,000 s or
to zero while running, every reach stays within 10% of the calm run's, and only the alarm shows the fault.

## How a stake learns that its time is wrong

| option | cost on air | why not, or why |
| --- | --- | --- |
| a record of time in the outbox, repeated for newcomers | about nothing | a stake would range and send beacons with a wrong date before the record came, or else wait after every boot; not built |
| the time folded into the checksum | nothing | a listener without the time could not tell damage from a good frame, and some flipped bits would pass; not built |
| two bytes in every header (kept) | see below | no stake ever acts on a frame of another time, and the full claim is sent only in a dispute |

Two bytes less of radio overhead stand in for a header without the tick. On six layouts of 400 stakes (seeds 501-506, 45 rounds)
they give 0.6% fewer bytes, an open share of 0.803 against 0.793, and 13.7 rounds to map against 14.2. Single seeds differ by up to
four rounds either way, so that is at most half a round. Folding the tick into the serial or the altitude would win it back.

## Whose time wins

A local majority can freeze into domains, which would partition the survey for good. "The latest wins" always converges, but
three stakes that restart a day ahead would drag everyone. So the order is global: shared before lone, then the time that timers
have carried longest, then the earliest reading at boot. In the tests 30 of 50 stakes restart with one wrong time and still
yield. The loser is rebuilt as after a restart, which needs no code in any other part.

## The budget across a restart

A clock that has stepped forward while a stake was off looks like a long downtime, and would excuse it from repaying the first
hour's head start. Half of 150 stakes crash at 3,000 s for 600 s, seeds 501-506; rounds to reopen, each pair at one commit:

| the restarted stake | rounds | if it trusts its clock, which is unsafe |
| --- | --- | --- |
| assumes that no time has passed | 16.2 | 11.8 |
| the same, until a time that began with the survey agrees with its own (kept) | 14.3 | 13.7 |

The proof is one bit of the tick. If every stake has restarted nobody has it, and all stay careful. As first built it broke the
budget, in campaign seed 53 with 150 stakes (9,100 bytes): a stake with an old disk thought itself in the first hour, saved up that
hour's lead in silence, and was then excused from repaying it. A bucket that is off the survey's schedule now holds only its depth.

A wiped stake has only its clock. In seed 7383 every clock jumped ten years in round 12, and stakes that then lost their disks took the first hour for
over and passed the budget. Making every wiped stake repay until it has proof would be safe, but a survey that is wiped whole, or first switched on
late, would run on two thirds of its bytes for 44 minutes. So the tick has a third state, "I am still repaying", and a new disk that hears it repays too. Ticks now go round in 29 hours
instead of 43, so a random wrong time passes for the right one in 1 case of 680 instead of 1,000. At first any disk under 44 minutes old took this up. In
seed 8124 a few old disks from the first hour then made a whole wiped survey owe its head start at once, and it fell silent for over 12 rounds with every
promise kept; only the false `moved` alarms showed it. The limit is now ten minutes.

## Epoch

An epoch from the disk alone falls after an old disk, and one from the clock alone after a reset. A lease on the disk alone falls
after a wipe that follows a restart. So every life starts a lease ahead of its clock, and at least at the lease on its disk.

The epoch used to be survey time. In campaign seed 6156 a stake with a sound clock took a time that was 12 days ahead from its
neighbours, lost its disk, and fell from 1,026,319 to 12,108. Nothing that a lost disk forgets may raise the epoch, so it now
counts on from the stake's own clock, on the boot timer, and elections do not touch it.

## What a restarted stake may believe about its downtime

Nothing but that it was not negative. A clock set back by s during a downtime d gives, bit for bit, the inputs of a sound clock and a downtime d - s.
`widening` wants the region and the age carried forward by d. The first rule added one lease (20 rounds) to both, once. Seed 6052 restarted
twice without evidence, and the second restart had no allowance left. The two clauses need different answers.

**The region** can allow for anything, since after a restart it is the survey's circle anyway.

| option | result |
| --- | --- |
| a year more at every restart | The outside audit's partition clause broke: circles came in two sizes, 2 km and 13 km, and the median of 33 members hopped between them. The old allowance also made two sizes, 0.45 m apart, and passed by one member |
| the same, until the stake is placed again | no better: it is the two sizes that matter |
| a year more only if the last estimate was the circle too (kept) | Any other region lies far inside the circle. In that audit 20 of the 21 circles are now equal, against 14. It costs one write when a stake falls back to the circle |

**The age** cannot. It must be at least the last age plus d, and by its definition at most the time since the stake was planted, which the outside audit
checks. For a stake that has never had evidence the two bounds meet, so no rule keeps both in both of the runs that it cannot tell apart.

| a restart adds | why, or why not |
| --- | --- |
| a year, or 20 rounds whatever the disk's age | keeps the promise, but states an age longer than the stake has stood in every run with an early crash. The audit's bound would have to be loosened; not built |
| all of the disk's age | leaves nothing for a second restart |
| half of what is left | a crash loop has 3% left after five restarts |
| a third of what is left, but a lease in all if there is that much, and at most a day (kept) | 13% left after five; 22 minutes on a disk of 65 |

A step back also goes unseen if it ends after the last time on the disk, which was up to a lease stale. A stake now writes its time at least as often
as its next restart could allow for: in every wake if it has no evidence, and then ever less often.

**What remains** is a hidden step larger than the allowance. It breaks the age clause alone, by less than the step, on an estimate that is the whole
survey. Seeds 6280, 201, 412 (disks a few rounds old) and 7555 (a crash loop) still do that. Seeds 6269 and 7357 were wrong draws: a disk
was lost before the clock was set back, but the stake was paused or had not yet woken, so it met both at once. On surveys of 30 to 70 stakes with one to three
clock faults each, the age clause broke in 4 runs of 234, and no other clause of `widening` or `budget` did. Campaign seeds 8001-8218 and 8401-8645 broke neither promise.

## What random trials found

About 200 runs of 24 stakes, with up to three clock faults and nine restarts each, at several rounds, drifts and budgets:

- A clock that stepped in the wake of an election spoilt the arrival times of that wake's frames. A neighbour's claim then
  seemed weeks old, was carried forward by that much, and all 24 stakes took a time that nobody had. A claim now counts only if
  its frame arrived within the tolerance.
- At the edge of the tolerance only one of two stakes dissents, so no election starts. One pair stayed apart for 40 rounds.
  Stakes now also slew towards times a little beyond the tolerance, and look every 16 rounds instead of 32.
- A restart undid a slew that had not been saved, so the survey's circle shrank. Every slew is now saved.
- A wiped stake whose clock skipped the first hour sent 5,135 bytes of 5,000 even after it had been corrected. An election now
  puts the budget back into repayment.

- Claims whose ages are within five rounds rank by merit, so the order is not transitive: ages of 106, 190 and 450 s each beat the next. A stake that
  heard all three in one wake took them in turn for ever (1 run in 260 with up to three clock faults). It now holds one election in a wake.
- A restarted stake dated its time from its own boot, even once it was proven. After restarts in turn, a wrong time from an earlier restart won, and a stake
  with a sound clock wrote overlapping normal points. A proven time now has the survey's age.
- A new life forgot which frames it had seen, and the map's filter went by the raw clock, so a run with every frame delivered twice could differ.
  Moves had been patched by hand. One filter on the boot timer now stands before all lives, and replaces both.

What remains is in docs/clocks.md. Runs with
clocks 1,000 s off and 22 bytes a round acknowledged readings late, in three cases.

## The rules as built

| situation | the stake |
| --- | --- |
| restarts with its disk | starts from the time on it if the clock is earlier than that, and then allows for a year of downtime |
| drifts from its neighbours | slews to their median, by at most 10% of the time that passes |
| hears a frame of another time | does not act on it, and states its own claim |
| hears a better claim | takes that time, and begins again as after a restart |

A time that a neighbour has shared beats a lone one. Next, the time that boot timers have carried longest wins, and then
the one whose clock read earliest at boot.

The budget runs on the boot timer. A stake that restarts with its disk in the first hour repays that hour's head start as
if no time had passed, until a time that began with the survey proves its own. The epoch is the stake's own clock in seconds, but starts each boot about 20 rounds ahead and waits there.
