# Stakes that no word knew of stood on clear ground

Entry: new

**Found by** an independent tester (a model), with one process for each of 25 stakes.

**A new stake.** One that was planted on mapped ground was unusable there for 5 to 9 rounds, and for 92 if it could not range. Its recant took back a word that it had never given, so nothing was barred.
Now a stake that first hears of another by a recant with no place bars where it may be: as far as its range if that is under 0.6 of the radio's, or that far after four rounds with none.
Barring a whole range round every listener would be a round or two sooner, and close 10 ha for each planting. In the tester's survey it is still clear for four rounds, which is more than `check` allows.

**A silent stake among restarts.** It fell silent a round before all restarted, and was drawn over for 23 rounds, until its `cut`. The map knew only the stakes that this life had heard.
It now also takes the failure detector's stored list, and draws no cell on the ring of the last range to one that nobody has heard since.

**Cost.** Ground round a new stake is closed on handhelds until the next edition. Calm surveys send nothing more.

**Tests.** `tests/stake/hazard_map/test_unknown_stakes.py`.
