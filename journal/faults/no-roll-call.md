# No roll call: in an outage of GPS, a lost link closes both sides

Entry: R18

**Problem.** A group that was carried off during an outage of GPS kept its old place until fixes returned, if it took nearly all its stakes' anchors along. They went on answering [the roll call](a-roll-call-of-gps-stakes.md), so its stakes saw an outage and no cut.
That was the fourth shape of this fault, after a count of five links, one caller, and [a quorum](a-quorum-of-anchors.md).

**Cause.** Without fixes, no stake can tell whether it was carried away from the others or they from it. Every rule for who stays open was a guess at which side is heavier, and each had a mirror image in which it was wrong.

| option | |
| --- | --- |
| Heed any rim, whatever calls | It closes the same ground as the last option, and keeps the calls for nothing else. |
| Keep the larger piece open | Not built. It needs a flood that measures the piece, and in R18's survey the larger piece is the one that is moved. |
| Count a link as lost only if no neighbour hears its far end | Not built. The failure detector's answer takes about 25 rounds, which leaves too few of the 30 for the flood. Among 20,000 stakes, one missed answer or one dead stake would close all the same. |
| **Any link that is lost since the last news closes all who have no news** | Chosen. |

`roll_call.py` is gone, and so are the counts of links and the allowance for time away in `isolation.py`. The two had 242 lines, and 112 are left.

**Cost.** When no receiver has had a fix for 20 rounds, all ground closes at the first lost link, until fixes return. With the default outages, 100 stakes lose a link about every eight rounds, so this is nearly every long outage. With the roll call, 90 rounds of outage had an open share of 0.95. I did not measure it again.
The ground is open within 15 rounds of the first fixes.

## The side that stays cannot be kept open

`test_receivers_that_are_carried_off_during_an_outage...` once wanted the 34 stakes that stay to be open, while 15 are carried 300 m away. It became an expected failure in 0.10.0, and was to pass again.
It cannot. `test_in_an_outage_the_side_that_stays_hears...` runs that history, and the one in which the 34 are carried off instead. Their receivers' stakes send the same frames and publish the same regions in both, because they have the same inputs. Any design that is open in the first is 300 m wrong in the second, which is R18.
So the test now asks that both sides are covered, and that the side which stayed opens with the first fixes.

**Tests.** `test_isolation.py::test_a_group_that_takes_all_its_anchors_along...` was the expected failure.

## News that came late

A receiver that is carried along stamps its last fix for some rounds more, and one stake of its group could get that stamp four rounds after the others. It then claimed its old place for 33 rounds, in two draws of six.
A stake that hears that a peer is adrift now waits only 16 rounds from its own last news, unless loss is heavy. None of those six draws misses. The test is `two_receivers_that_stop_as_they_are_carried_along`.
