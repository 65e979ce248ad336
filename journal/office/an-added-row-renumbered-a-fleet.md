# An added row renumbered a fleet

Entry: keeper-5

**Found by** an independent tester (a model).

**How it showed.** In a fleet of 0.10.0, an added stake got the number of the running `s1`, whose bits then vouched for it 37 rounds after its death.

**Cause.** `stake --write` handed out numbers that it never stored, and a table without them is ranked anew at every reading. Rows that were added by hand to newer fleets were not pinned either.

**Fix.** `fleet/numbers.py` stores all numbers in the table before one is handed out. It fills in one column, and leaves the separator, the notes and every other cell as they are.
A table may be unnumbered though 0.11.0 has handed out its ranks, and nothing records which rows that release saw.

**A wrong guess.** At first, rows without a folder were taken for new whenever the stake that was asked for had none. Another independent tester (a model) then replaced a stake that had been added
before 0.11.0 numbered the fleet. That stored other numbers for good, and five of six sampled stakes had a neighbour's.

**Second fix.** Nothing is guessed. If every row has a folder, the ranks stand. If the fleet's files hold numbers, those do. Otherwise the command refuses, and gives a remedy for each of the two histories.

**Tests.** `test_an_added_row_renumbers_no_stake_of_an_upgraded_fleet` and those beside it.
