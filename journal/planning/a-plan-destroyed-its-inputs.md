# A plan's `write` destroyed its inputs

Entry: outside-5

An independent tester (a model) found it from Python. The guard was in the command alone. A plan now knows its inputs, no-go files and `FILE:NAME` included, and `write` holds the guard.
The outline and elevations are also put in place whole.

A second independent tester (a model) found that any `scenario.toml` passed for an earlier plan, so a hand-written survey was replaced. It must now be one that a plan wrote.

Test: `test_a_plan_replaces_an_earlier_plan_but_not_its_input`.
