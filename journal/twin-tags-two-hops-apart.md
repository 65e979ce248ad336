# Twin tags two hops apart

Entry: H14

In a layout at random with no fault, nine stakes were 80 to 260 m off, and a sound receiver was left out. Their shift was the vector between two stakes 150 m apart, whose addresses share their lowest 16 bits.

Only a stake with both twins as peers could mark such a tag. These had no peer in common, but a patch reaches two hops, and took them for one point.

Each listed range now carries three more bits of the address. A patch leaves out a tag that comes with two values of them. `tests/stake/test_local_frame.py` shows that, and `test_awkward_ground.py` has the survey.

The first try put the bits at the low end of the range. Its steps of 9 cm made a spur send its poses again late. Two of them now take the unused top of the word, so a listed range ends at twice the radio's, in steps of 2 cm.

It costs no bytes. One pair of twins in eight has the same three bits, and is still taken for one stake.
