# An added row renumbered a fleet

Entry: keeper-5

**Found by** an independent tester (a model).

**How it showed.** In a fleet of 0.10.0, an added stake got the number of the running `s1`, whose bits then vouched for it 37 rounds after its death.

**Cause.** `stake --write` handed out numbers that it never stored, and a table without them is ranked anew at every reading. Rows that were added by hand to newer fleets were not pinned either.

**Fix.** `fleet/numbers.py` stores all numbers in the table before one is handed out. It fills in one column, and leaves the separator, the notes and every other cell as they are.
A table may be unnumbered though 0.11.0 has handed out its ranks. If the stake that is asked for has no folder, the rows without one are taken for new, and follow the others.

**What is left.** Nothing records which rows 0.11.0 saw. A fleet that had gained rows before it was numbered, and gains another before any file is written with this release, is still ranked wrongly.
`import` then exits with 1 and names the number. The changelog's step avoids that.

**Tests.** `test_an_added_row_renumbers_no_stake_of_an_upgraded_fleet` and the two after it.
