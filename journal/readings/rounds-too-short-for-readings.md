# A fleet was provisioned though it could take no readings

Entry: K149

**Found by** reading. Under 6 bytes a round, or on a cramped channel, stakes refuse all readings, and said so only once they were planted.

**Fix.** `provision` puts the stakes' own test to the one with the most in earshot, refuses, and names the shortest round that passes. `settings` refuses a change that leads there. `plan` is unchanged: it has no option for the round, the budget or the bandwidth.
I first took its defaults to pass at any density, but a provisioned stake's channel is just cramped at 60 s. So `provision` refuses `frostmark-field-small`, with 79 in earshot, and names 70 s.

**Test.** `tests/fleet/test_rounds.py`. It replaces an expected failure that asked a radio of five bytes a round to take a reading, which it could not protect.

## Late submissions after a wipe (K148): traced, and open

In the sim, with batteries and collisions, a wiped stake had its first submission acknowledged after 5 to 7 rounds, and three within 17, on four seeds. Then two rules held the rest to one in about twelve rounds.
For 25 rounds it takes only 15% of its limit, since it does not know how much will come back. And while it seeks its place, submissions get a quarter of its bytes. Each guards a promise, so neither was loosened. Hosts were not tried.
