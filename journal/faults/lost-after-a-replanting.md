# A replanted stake called its old neighbours lost

Entry: new

**Found by** an independent tester (a model). A stake was replanted 390 m away. Fourteen hours later it raised `lost` about two sound stakes, and the central map closed their ground for good.

**Cause.** It kept no link, so no range jumped, and it went on waiting for its old neighbours. Nobody near it could say that they are heard.

**Fix, in part.** The central map does not count the word of a stake that stands over two radio ranges off, unless the stake that it names is silent.

**Still open.** The alarms stand in `status`, and handhelds bar the ground round the stake's old and new places.

**Tests.** `test_a_lost_alarm_from_far_off_counts_only_while_the_stake_is_silent` in `tests/field/zones/test_vanished.py`. The last of `tests/stake/integrity/test_failure_detector.py` is expected to fail.
