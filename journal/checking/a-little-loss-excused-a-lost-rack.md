# A declared loss of 1% excused a lost rack's readings

Entry: audit-2

An independent tester (a model) planted the breach. Any declared loss or silence, of any one stake, made its whole host count as unreachable.

A fault now cuts off a host only if it selects all of that host's stakes, and a loss only from 50%. At 50%, five beats are all lost 3% of the time; at 1%, never.

Test: `test_only_a_fault_that_cuts_off_a_whole_host_excuses_the_loss_of_a_rack`.
