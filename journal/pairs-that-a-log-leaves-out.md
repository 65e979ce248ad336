# Pairs that a log leaves out

Entry: new

An independent tester (a model) replayed a field log with 55% of the pairs in range. Coverage fell to 87.8%, with stakes up to 242 m off.

When a patch settles its flips, a pair without a link counts as far apart. That was switched off for colliding frames and silent peers, but not for a log, where it only means that nobody measured the pair. Now it is.

Coverage is 93.9% or more on three seeds. `tests/stake/test_awkward_ground.py` has the case. Flips that only missing links could settle now stay open in a replay.
