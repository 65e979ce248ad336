# Stale links in a partial log

Entry: new

**Found by** an independent tester (a model). A log had every pair once, and from then on only those along the flow. Coverage fell to 39%, where the first rows alone gave 100%.

**Cause.** Any two fresh links ended a stake's allowance for slip, and a link had its full weight at any age.

**Fix.** With a log, a link's variance grows with the age of its newest row, and a stake counts as unranged once over a fifth of its links are overdue,
unless four fresh ones, not in a line, fix it. My first form lacked that exception, and an independent tester (a model) found that pairs which were logged once then closed a sound survey.
Live links need neither: one end watches each, and the other does not learn of results that change nothing.

**Test.** `test_field_logs.py::test_links_that_a_log_keeps_up_do_not_vouch_for_those_that_it_leaves_out` (50% before). Logs that keep up a random 40% and 85% of the pairs also have 100%.

**Cost.** A log that keeps up 40% of the pairs closes as one that has ended does. With 85%, on shearing ice, the open share is 0.50, against 0.93 with all.
