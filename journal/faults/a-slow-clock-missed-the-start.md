# A slow clock missed the survey's start

Entry: new

**Found by** an independent tester (a model), as a fault of the change that decides a stake's past at boot. Release 0.11.0 passes its script.

**How it showed.** Twelve new stakes waited for the start. Eight had clocks seven minutes slow, ended their wait on hearing their neighbours, and counted as wiped.
With old marks, their unproven receivers were then used, and claimed 1.2 m while 12 m off.

**Cause.** Only a clock that passed the start counted as having seen it.

**Fix.** A stake has also seen it if it listened to quiet air for five rounds, and two neighbours then began within an hour of the start by its clock.
A wiped stake among running neighbours hears them at once, and a clock that was reset is further off.

**Test.** `test_a_slow_clock_sees_the_start_by_its_neighbours_only_after_quiet_air`.

**Not traced.** With fresh marks, the tester's script also waits 100 rounds for a route at the office. On a loaded machine it got one in two runs of six, and on 0.11.0 in one of two.
No stake counted as wiped at its boot in any of them. A stake whose time is changed begins a new life, and that may take its still empty disk for a wiped one (`past.after`).

**Still open.** Another tester switched such stakes on under five rounds before the start. They count as wiped, and use their unproven receivers, as on 0.11.0.
No length of wait ends that. The cause is that a wiped stake's receiver is trusted without a proof, so the proof must be kept where a wipe does not reach it, or be asked for again.
