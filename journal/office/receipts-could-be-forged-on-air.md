# A stolen stake could forge receipts on air

Entry: K133

**Found by** an independent tester (a model). A receipt was a parcel's hash, in a frame that the fleet's one secret signs. So one stolen stake could have readings counted as collected that no office had.

**Fix.** `provision` gives each stake a key of its own, made from the office's key and its address. The office adds a seal of four bytes under the sender's key. Relays still route by the hash.

| option | why not |
| --- | --- |
| a signature | 64 bytes for each receipt |
| a seal in place of half the hash | a stake without a key would match receipts by 32 bits, and a fleet hears millions a day |

**A mistake on the way.** Neighbours' word that a parcel is in the office has no seal, and at first it still released the taker's own copy. It now releases only the other end's. If the taker then dies, that end's audit finds what the office lacks.

**Still open.** Files of 0.9.0, files written by hand and copies of another stake's file have no key of their own. A thief can also drop parcels and receipts, as any jammer can.

**Cost.** Receipts take 12 bytes, not 8, and readings that another stake took 7 more a parcel. Emulated runs have no keys, so their figures leave that out.

**Tests.** `tests/office/test_seals.py`.
