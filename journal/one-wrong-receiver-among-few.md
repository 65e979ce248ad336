# One wrong receiver among few

Entry: H12

**Found by** the benchmarks; [protection-levels.md](protection-levels.md) has the cause and earlier attempts. **Partly mended, and still open.**

| 50 rounds of seven layouts that broke `honest` | still break | open share of six sound surveys |
| --- | --- | --- |
| as it was | 7 | 0.778 |
| twice the doubt, and higher odds of an error | 3 | 0.652, and a receiver on one link closes its survey |
| **four times the part of the doubt that has evidence** | 4 | 0.764 |

Seeds 3003, 1072 and 3036 broke in all three, from their first ten or twenty rounds. These layouts were known to break, and I drew no fresh ones.

**Test.** `test_bad_receivers.py::test_regions_hold_the_error_of_one_receiver_among_few`, an expected failure.
