# A group carried out of earshot

Entry: H13

In 2 of 24 fresh moves, a pair at the survey's edge was carried 68 and 87 m outwards while running. It kept its own link and no other, and claimed its old place to the end of the run.

**Cause.** No range changes, so no vote opens. The stakes have the inputs of a partition without GPS, and carried their regions forward as for one.

**Fix.** Nothing can tell the two apart, so the region holds both. A stake that still hears peers, but lost a quarter of them just when news of the anchors ended, publishes the survey's circle once that news is 20 rounds old
(`stake/integrity/isolation.py`). It keeps its belief and its ranges, and opens again with the first news. Both pairs now stop misleading within 18 rounds.

The first rule also fired where frames are merely scarce. At 90% loss it left 65% of a sound survey usable, and it closed stakes that skip most wakes. It now asks that three quarters of the remaining links have been ranged since,
and counts time at the stake's own stride. That survey is 96% usable.

**Cost.** The rim of a partition without GPS closes after 10 to 20 rounds, where slow ice left it open for hours.

**What is left.** A stake deep in such a group has lost no peer, and one that is carried off alone has the inputs of a silence. Neither raises `moved`.

**Tests.** `test_footing.py::test_a_group_that_is_carried_out_of_everyones_earshot...`, and the one after it.
