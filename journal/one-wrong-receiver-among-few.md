# One wrong receiver among few

Entry: H12

**Found by** the benchmarks; [protection-levels.md](protection-levels.md) has the cause and earlier attempts. **Partly mended, and still open.**

| 50 rounds of seven layouts that broke `honest` | still break | open share of six sound surveys |
| --- | --- | --- |
| as it was | 7 | 0.778 |
| twice the doubt, and higher odds of an error | 3 | 0.652, and a receiver on one link closes its survey |
| **four times the part of the doubt that has evidence** | 4 | 0.764 |

Seeds 3003, 1072 and 3036 broke in all three, from their first ten or twenty rounds. These layouts were known to break, and I drew no fresh ones.

## Fresh layouts

Of seeds 4000 to 4159, cut to 45 rounds, 3 broke `honest`. Two had one round at 89%, with central odds of 10 or less. In seed 4002 the GPS stake itself misled for 11 rounds:
its own region took the doubt only at its next stamp, though the evidence had come ten rounds before. It now takes it at once, with the part of the protection level that the misfit speaks for.

Giving its own region the whole protection level also ends the misleading stake of seed 1072, but closes a sound GPS stake that hangs on one link. Two smaller parts of it left seed 1072 as it was.
Seeds 1072 and 3036 still cover 63 and 65%, and seed 3003 has two rounds at 83%.

## The hand that fits better

Seed 1072 was not a weak test. Its three receivers are nearly in line, and the error bends them into their own mirror image. The protection level was taken in the hand that fitted better, where nothing is amiss,
while the stakes held a lobe for each hand. So the true lobe had no doubt. The level is now the larger of the two hands', unless one is over 300 times less likely. Seed 1072 then covers 99% at worst.
Of 30 fresh sound surveys with three or four receivers, 28 kept their open share, and two with three lost most of it: the mean fell from 0.69 to 0.67.

**Still open.** In seeds 3036 and 3038 the error is 6 to 7 m, along a direction in which the baselines are good to 5 m or worse, and the evidence leans towards "sound". Most sound receivers among three have such a direction,
so regions that held it would close most of those surveys.

**Test.** `test_bad_receivers.py::test_regions_hold_the_error_of_one_receiver_among_few`, where seed 3036 is expected to fail, and `test_integrity.py::test_an_error_that_makes_the_wrong_hand_fit...`.
