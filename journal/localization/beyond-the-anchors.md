# Beyond the anchors

Entry: H17

In 2 of 160 layouts at random, with no fault, a sixth to a third of the stakes were 3 to 6 m off and just outside their regions. No patch or baseline was wrong.

Their four receivers stood close together. Errors of about 1 m in those fixes turned the whole survey, by three or four deviations. Every stake beyond the receivers shares that one turn, so they all leave their regions at once.

A stake now adds a fix's variance times its leverage in a rigid fit to its anchors, less what a stake among them has (`bp/leverage.py`). Stakes among their anchors are unchanged.

The two surveys' worst coverage rose from 82% and 65% to 95% and 98%. `tests/stake/surveys/test_awkward_ground.py` has the second. Its usable share at the end fell from 0.94 to 0.75.
