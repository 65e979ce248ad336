# A dead life's sleep excused the next

A row's `next_s` excuses its stake from publishing until then. If the stake crashed in that sleep, both `check` and the audit
went on honouring it. So a stake that restarted and then published nothing for up to an hour left no gap, and its old, tight
region was scored in place of the wide one that a restart owes. An independent tester (a model) found it on reading the fix
for the opposite fault, in which the old `next_s` was held against the new life (a false `honest` breach in 2 of 16 runs with
`[power]` and collisions).

Now a scenario's crash ends the sleep, and the new life owes a row in its first whole round. In the test, a first row that
comes 13 rounds late passed `check` before, and is a gap for both checkers now. No real stake was seen to do this.

A declared crash still does not end a sleep in `check`. Its times are rough, so it may seem to begin after the new life's
first row. The rounds in which its machine was off are counted all the same.
