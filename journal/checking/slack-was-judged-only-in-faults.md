# `slack_m` was judged only after a fault

Entry: audit-5

An independent tester (a model) planted the breach. The clause now binds every row whose own `age_s` claims no new evidence. `demo` keeps it.

Test: `test_slack_absorbs_growth_once`, with no fault.
