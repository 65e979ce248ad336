# Sound links were called cut

Entry: new

**Known** as K53, which is better and not settled.

**In a crowd.** Two of four calm surveys of 48 stakes, 35 m apart with collisions, raised 10 and 17 alarms. All were about a stake that had been silent for 10 to 25 rounds with a full bucket.
Its ledger had it keep quiet, and that held back its answers to those who asked after it. It now sends them a bare frame in every second round. The four then raised none.

**On batteries.** The four tries of one appointment counted as independent, though one collision takes them all. A wake's tries now count for no less than a chance of 1 in 20, and an alarm takes three wakes.

Questions also jammed the common window, so that several links seemed to fall silent together. One was cut in the round after it had been ranged. A link now counts only once its ranging has failed, or has had seven rounds to.
Two of three calm surveys of 12 hours had raised alarms, and none of three did afterwards.

**Cost.** A gap of 100 m on batteries was first cut after 10 to 22 rounds (mean 15.7), and then after 11 to 23 (mean 18.2), on seeds 501 to 506. Eight more seeds took 13 to 22, and one had a false alarm during its start.

**Tests.** `keeps_quiet_answers`, `collide_at_three_appointments` and `a_calm_survey_on_batteries_raises_no_cut`.
