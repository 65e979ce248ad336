# A test of memory depended on the tests before it

Entry: new

`test_memory_does_not_grow_with_the_stake_rounds` failed once. It allows 2 bytes a stake-round, or 160,000 in all.

Run first in a process, its short run also loads about 110,000 bytes, and the growth seems to be 71,000. Run later, 0.9.0 gave 133,000 to 174,000.
That is each round's totals and parts, and not the stakes'. The test now warms up first, and has 500 stakes in place of 200, with 1.25 bytes each: 250,000 in all, of which 181,000 to 195,000 are used.
