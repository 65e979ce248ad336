# A second roll call kept a wiped crowd quiet

Entry: R4

**Found by** `benchmarks.refills collisions --order half --seed 411`, which misses `recovery`.

**How it showed.** Half of a crowd of 120 whose frames collide is wiped. Every reading is back within 28 rounds, but the crowd stays hushed for 46, and the wiped stakes have no place until then.

**Cause.** Some stakes hear of a neighbour's restart 20 or 30 rounds late. That began a second roll call. Hushed neighbours are seldom heard, so it presumed that they had restarted too,
and those needless repairs hushed everyone again.

**Fix.** A roll call doubts no neighbour that was heard after the newest restart that it counted. `tests/stake/integrity/test_roll_call.py` shows it.

| fresh seeds | before | after |
| --- | --- | --- |
| 120 stakes wiped in two halves (2503-2505): open share | 0.047, 0.154, 0.056 | 0.077, 0.228, 0.091 |
| the same: usable 56 rounds after the second wipe | 6%, 37%, 13% | 38%, 65%, 46% |
| 56 stakes at 12 or 20 m, half wiped, default outages (8 runs): usable 58 rounds after | 64% | 74% |
| old disks on a slow channel, then a wipe (2601-2620, at 125 and 250 bits a second): runs that lose a reading | 3 of 40 | 1 of 40 |

The last row is within chance. **All 11 of the crowds above still miss `recovery`.** With outages, some link to a wiped stake is always dead. Its sender cannot tell that from frames that collide, so it hushes
the crowd for all its 20 tries, until about round 44. In one run with no outages, five stakes went unanswered by one wiped stake for up to 15 tries, and then got through. So fewer tries would risk readings, and I left them.

**Tried and left out.** In such a crowd the listeners send two thirds of the bytes, since a peer's short list counts as naming them. Keeping those that nobody ranges or lists quiet did not help:
over 10 runs the open share was 0.743, against 0.746.

**Cost.** None seen.
