# A stake's file outlasted its notice

Entry: new

**Found by** an independent tester (a model). Six stakes that lost their data folders in a partition sent 7,300 to 8,400 bytes in an hour, where a notice had set 4,500.

**Cause.** The settings were in two places, the file and the notice, and only the notice went with the disk.

**Fix.** A copy of the notice is kept beside the file, in a folder that the unit makes.
Holding every stake without a notice to the least budget lost: a new fleet has the same inputs, and would stay so for good.

**Still open.** A stake whose whole card is replaced while it is cut off, and one whose unit is 0.9.0's. `--status` names the second.

**Test:** `test_a_stake_that_loses_its_data_folder_while_cut_off_keeps_the_settings_in_force`.
