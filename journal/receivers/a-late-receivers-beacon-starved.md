# A late receiver's beacon starved

A wiped receiver became its neighbours' anchor after 26 rounds, where it had taken 12.

**The wrong guess** was that the neighbours ignored its first three beacons. Its outbox shows that it sent one, in its second round, when no link could yet carry it. The repeat and two newer beacons then waited behind its refills until round 15.
A starved beacon does go ahead of readings, but only 15 rounds after the last was sent, and that useless one had started the count.

**Fix.** In the first 15 rounds of a life that missed the survey's common start, a receiver's own beacon goes ahead of readings once it has waited a round. It is an anchor after 14 rounds in that survey.
A cold start is left as it was, since range lists matter more there. A strained radio has its own rule for beacons. Other grounds were not measured.

**Restarts in the first rounds** have no head start either. Once answers quoted their offers, four such receivers' beacons starved until round 15, and a survey of nine stakes opened in round 30, not 13. `test_no_place_is_computed_from_a_mark` missed 16 draws of 16, where it had missed 3.
So the rule now holds for every life but that of the planting, and that test misses none.

**Test.** `test_a_third_gps_stake_gives_no_baseline_while_its_first_patches_may_be_folded`, at its old limit.
