# The briefing and the page said more than was known

Entry: page-10, page-11, user-6, user-7, user-8, R47

**Found by** independent testers (models), who read them as a crew would.

| what was said | cause | now |
| --- | --- | --- |
| "Found sound by a crew", beside a crevasse that had grown since | The page drew an inspection's whole area, whatever was barred in it. | It draws only what is not barred again, and a tap in a crevasse's strip picks the crevasse. |
| nothing, of a listed crevasse that an inspection had opened to routes | Only changes were briefed. | Such a crevasse comes first, every morning. |
| "a possible gap", of one dead stake, and again after its inspection | Its neighbours raise `cut` one by one, for days. Each was a torn link, and newer evidence. | Links that end in a vanished stake are dated by its vanishing, and are briefed as that stake. They are still barred. |
| "a possible gap", beside that case's crevasse, once [2 m had to be ruled out](../crevasses/ruling-out-two-metres.md) | Ground where a gap is only not ruled out was briefed like ground where one shows. | Each bar says whether it shows a gap. The rest is uncertain ground. |
| "0.0 cm/day" | An unknown rate is 0, give or take the speed bound, and the briefing dropped the interval. | A crevasse says whether it `has_rate`. |
| "GPS fixes disagree", of a dead receiver | One alarm has both causes, and the record holds no fixes. | The words name both. A second kind of alarm would tell them apart, but programs look for `gps`. |
| a crew was sent to stakes whose reports were late | Ground closes when a lease ends, which is far sooner than anything is known to be broken. | A visit needs two leases and six hours with no word at all, or a quiet gateway. The others are counted as `late`. |
| `inspect --at` took a time up to a round ahead | `now` was mended, but a stated time was held against the round's end. | It is held against the same sure time. |

**Tests.** The last of `tests/field/test_morning.py`, `barred_again_since_its_inspection`, and `now_is_not_the_end_of_a_round`.
