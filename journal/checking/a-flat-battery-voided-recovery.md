# One flat battery voided `recovery`

Entry: audit-3

An independent tester (a model) planted the breach. A flat battery started an episode, so the one before it lacked 60 calm rounds. Several in a row also prolonged an episode without end.

Flat stakes are now left out, and the others are judged. Only the loss of over a tenth of the stakes ends the calm, since the survey is then another one.

Test: `test_flat_batteries_excuse_only_their_own_stakes`.
