# Twin tags two hops apart

Entry: H14

In a layout at random with no fault, nine stakes were 80 to 260 m off, and a sound receiver was left out. Their shift was the vector between two stakes 150 m apart, whose addresses share their lowest 16 bits.

Only a stake with both twins as peers could mark such a tag. These had no peer in common, but a patch reaches two hops, and took them for one point.

Each listed range now carries three more bits of the address. A patch leaves out a tag that comes with two values of them. `tests/stake/bootstrap/test_local_frame.py` shows that, and `test_awkward_ground.py` has the survey.

The first try put the bits at the low end of the range. Its steps of 9 cm made a spur send its poses again late. Two of them now take the unused top of the word, so a listed range ends at twice the radio's, in steps of 2 cm.

It costs no bytes. One pair of twins in eight has the same three bits, and is still taken for one stake.

## Eleven bits

One pair in eight was too many, for about eight pairs in a full survey. A listed link now has a byte more of its address, and a list is 4 + 5 bytes a link.
The same byte tells a GPS stake from a twin of it, before a patch's point becomes a baseline. The test has twins of 16, 19 and 24 bits.

Twins of all 27 bits are still taken for one stake, in about one full survey of 250. That test is an expected failure. The whole address would take three more bytes a link.

## The same boot number

One restart in 251 keeps its boot number, and peers kept its old patch and baselines. Every frame of a later life has the ledger's boot stamp, so peers now go by that too.
`test_stake.py` shows it. It costs no bytes.

## What the byte costs

Sixteen stakes that are planted while the first hour's budget is lean took 18.7 rounds to map, against 17.4 (36 runs). Some of the slow runs had taken late beacons for newly planted GPS stakes, and waited ten rounds.
A cold start is now counted from the first beacon, and not from the boot. That gave 18.1. Two of the 36 take over 25 rounds, and one did before.

## Eight more bits in a large survey

Twins of 27 bits need many stakes, and many stakes need room. Where the survey's box has a radius of 3 km or more, a listed link now carries one more byte of its address, so a full survey has such twins about once in 64,000.
A smaller box holds about 2,000 stakes at the usual spacing, which gives one survey in 2,500, and its lists stay as they were. `test_local_frame.py` has both, the second as an expected failure.
