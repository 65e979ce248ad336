# A route could lie wholly inside a gap that had silenced its far bank

Entry: K7

**Found by** an independent tester (a model). Half of 50 stakes broke away by 120 m and lost radio and GPS. They kept their old places, and a route between two of those was given for hours.

**Cause.** Only the rim of a silent district was barred. Its record is the same as a storm's, row for row, so no rule can close one inside and leave the other open.

**Fix.** Three or more silent neighbours are barred as a whole once a link on their rim is under a `cut`. They stay usable. An inspection after the silence began lifts the bar.
Silence is judged at the record's end at the latest, or one cut would close the whole survey at `--at +1h`.

**Cost.** A storm's district is closed from 10 to 30 rounds in until it is heard again. No route led in or out before, so only routes wholly inside are lost. In the two surveys of the find, 2.7 and 2.9 of 8 ha stay clear.

**Test.** `test_a_silent_district_is_barred_once_its_rim_is_cut`, which replaces a test that asked for the inside to be clear.
