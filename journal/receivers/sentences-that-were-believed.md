# Sentences that a real stake wrongly believed

**Found by** an independent tester (a model), who read the code against NMEA 0183. They matter more now that one receiver's date proves the time for a whole district.

| assumed | but | now |
| --- | --- | --- |
| Fixes are on WGS84. | `DTM` may name another datum, hundreds of metres off. | No fix is taken until a `DTM` says `W84`. Silence does not end that, since a sleeping stake hears few sentences. |
| An RTK or differential fix is good. | One with corrections 900 s old passed. | The limit is 60 s. That is u-blox's default, from memory; no receiver was tried. A blank age passes, as SBAS gives none. |
| `RMC` with status A is real. | One in simulator mode passed. | Only a measured mode gives a date. Simulator or manual mode also stops the fixes. |

A receiver that sends no `DTM` still cannot show a wrong datum. Only its mark can.

The same reading found that a gateway renamed a file of misdated reports without a sync, so a power cut could bring them back. It now syncs the folder.

**Tests:** the last three of `tests/engines/device/test_devices.py`, and `test_a_file_stays_set_aside_after_a_power_cut`.
