# One flat battery voided `recovery`

Entry: audit-3

An independent tester (a model) planted the breach. A flat battery started an episode, so the one before it lacked 60 calm rounds. Several in a row also prolonged an episode without end.

Flat stakes are now left out, and the others are judged. Only the loss of over a tenth of the stakes ends the calm, since the survey is then another one.

A first form dropped the episode that joins a fault and flat batteries, and an independent reader (a model) planted two breaches that it then passed. Both episodes are now judged.

Test: `test_flat_batteries_excuse_only_their_own_stakes`.

The audit under `benchmarks/` follows the same rule. Its run of 13 stakes on batteries now misses `recovery`, by a redraw and not by this rule: the first battery goes flat in round 70, where it was 68.
The median error is then 0.50 m, and 0.84 m fifty rounds later, against a limit of 0.60. By tens of rounds, 0.9.0 swung from 0.49 to 0.94 m in the same place, and a twin without faults from 0.62 to 0.91.
The miss is marked as expected. All else that the test asserts must still hold.
