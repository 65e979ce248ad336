# Pairs that a log leaves out

Entry: new

An independent tester (a model) replayed a field log with 55% of the pairs in range. Coverage fell to 87.8%, with stakes up to 242 m off.

When a patch settles its flips, a pair without a link counts as far apart. That was switched off for colliding frames and silent peers, but not for a log, where it only means that nobody measured the pair.
Now a replayed patch is laid again without that rule if over 15% of its near pairs have no link. Dropping the rule for every log lost: on a full one, 11% of stakes were usable at round 15, not 80%.

Coverage is 91.8% or more on three seeds. `tests/stake/surveys/test_awkward_ground.py` has the case. Flips that only missing links could settle now stay open in such a log.
