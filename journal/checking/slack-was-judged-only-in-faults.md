# `slack_m` was judged only after a fault

Entry: audit-5

An independent tester (a model) planted the breach. The clause now binds every row whose own `age_s` claims no new evidence. `demo` keeps it.

A first form named 7 rows of a run with clocks that drift by 3,000 ppm. Their slack had fallen by 1.9 mm and not 2.0, but their regions had grown by the other 0.1 mm, so they were no tighter.
Outside a fault, such growth is now credited. In a fault the clause is as strict as it was.

Test: `test_slack_absorbs_growth_once`, with no fault.
