# Peers beside a dense net

Entry: H1, R1

An independent tester (a model) put a net of 56 stakes, 3 m apart, at the edge of a grid. With no fault, it turned by 35 degrees and 21 stakes
misled, by up to 55 m. A five-minute restart closed three quarters of a similar survey for four hours.

## Cause

Peers were the 16 lowest addresses in earshot: a fair sample, and so nearly all net. The net and five grid stakes became an island, whose
heading rested on a base of 20 m. The grid lost its own links there.

## Fix

Each stake says in its frames whether it is packed, hemmed in by a packed stake, or clear. Once more than five of a stake's peers are packed, clear
stakes get up to 11 places, as GPS stakes get 4. Everyone still ranks by one order, so links stay two-way and a crowd keeps one backbone.

Two other rules were set aside on paper. If stakes near a lower address demote themselves, each of a crowd's listeners is promoted in turn,
ranged by all the others, and demoted. If stakes that hear few others promote themselves, so does every restarted member of a quiet crowd.
So a spacing needs ranges behind it, and only rises within a life. Plain grids and wide crowds keep the peers that they had.

The turned survey now keeps every promise on 15 seeds, and on 12 with other ids. The restarted one does on 8 seeds, and on 11 of 12 with other ids;
the twelfth reopened, and missed on median error. `tests/stake/surveys/test_dense_nets.py` shows it.

## Cost

Two bits of the format byte, which makes it format 7. Grid stakes beside a net now hold the net's readings, as its backbone does.
