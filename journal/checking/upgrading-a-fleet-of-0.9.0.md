# Upgrading a fleet of 0.9.0

One rehearsal on real processes, at 30 times the speed. 0.9.0's `air` provisioned 12 stakes, one a gateway, and a handheld, and all were given a secret's file.
A gap of 2 m opened in round 60, just after a stake was killed for good. 0.9.0's `settings --release` handed over in round 146, and the run went on to round 310.

| | before | after |
| --- | --- | --- |
| `lost` alarms at the stakes, and at the office | 6 | 6, at each of five looks |
| `opening` alarms, likewise | 14 | 14 |
| `ranging` alarms | 2 | none in round 166, and 2 again by 191 |
| usable stakes, of 11 | 10 | none in round 166, 8 in 191, and 10 in 231 |
| the handheld | a crevasse and a vanished stake | the same, and the gap never clear at a look |

With the disks imported, the office had a reading with the range of each of the 139 that were acknowledged, and no id twice.
The handheld showed no clear ground from the gap on, so its reopening was not tried. Nor were batteries.
