# A wiped district's gap was clear at the office

Entry: R23

**Problem.** A second reader (a model) opened a gap of 3 m in round 33, among 48 stakes, and wiped nine of their twelve columns in round 45. The office showed the gap as clear for good, and `route` crossed it.

**Cause.** The office took each link's first reading for its length on sound ice. [The stakes knew that they had forgotten](../handhelds/a-wipe-hid-a-gap-after-a-day.md), but told only handhelds.

**Design.** A standing has one more kind of item: the time at which its stake booted with an empty disk. It is there from the first standing after that boot, until the stake finds that it is not blind, which takes a day. A stake's own history has it too.
The office keeps every wipe that it has heard of. It bars the ground between two wiped neighbours, unless their link, or a chain of three at most, was read both before their first wipe and since their last, and has not just grown.
An inspection since the last wipe ends the bar for good, because it only stands in for a first reading.

| option | why not |
| --- | --- |
| The stake speaks only once it is blind, as it does to handhelds. | It learns that from its new links' readings, and may vouch to the office before it has two. |
| The stake names its blind links. | That is nine bytes for each link and not for each stake, and only the office knows which readings it has. |
| Ask only for a reading from before the wipe. | Wiped stakes see no step, so they do not hurry their new readings. A gap that opened while they were off was then clear until their next record. The reader's design had this hole, and a test now forces it. |
| Go by the office's own links, and not by the stakes' places. | At first it has none there. |
| Only the stakes' latest wipe counts. | The readings between two wipes would then vouch for a gap from before the first. |
| Without chains. | Any pair that was not ranged before the wipe, or only drifts into range later, would be closed for good. |
| The office infers wipes from restarts. | A restart that kept its disk looks the same. |

**Cost.** Each row is one run of those 48 stakes, which have 7.2 ha. Both columns are of the same record, with and without the bars.

| faults | clear at the office without the bars | with them |
| --- | --- | --- |
| the gap, and then the wipe in round 45 | 5.9 ha, with all of the gap | 0.3 ha |
| that wipe alone | 7.2 ha | **1.5 ha, until it is inspected** |
| two neighbours wiped in round 45 | 7.2 ha | 6.6 ha for an hour, and then 7.2 |
| the district wiped after four hours | 7.2 ha | the same, at every tenth minute |
| the same, with a gap that opens while it is off | 5.75 ha | 5.63 ha |

A fleet whose crew starts stakes late, and forgets `--planted`, now needs one inspection before its office shows any ground. Its handhelds already did. `map` and `route` say so.
The item was not timed or weighed: it is about nine bytes in a wiped stake's standings.

**Left.** A stake that is not blind stops naming its wipe after a day. An office that is restored from before then does not bar that stake's few forgotten links, and nor does a handheld.

**Tests.** `tests/office/test_wipes.py`.

## An early copy of the disk

An independent tester (a model) sent 24 of 48 stakes back to their disks of round 20, and opened a gap of 3 m among them while they were off. The office showed it as clear, and `route` crossed it.
Those copies were taken just as the first readings were made. So the stakes had lost their past, but none had an empty disk. I asked what the disk held, when the question is which links began again.
The tester then showed it on handhelds too, with later copies: it is enough that the links across the gap are younger than they are.

| rule | the tester's first run |
| --- | --- |
| The word that a stake is new holds for only ten minutes. | 11 of the 24 then name a wipe. The other 13 presumably had a reading or two, and the route still crosses. |
| That, and any restart is a possible wipe, which the links' first readings then settle. | No route. |

The second was run only on that survey, and would have closed a district at the office after every power cut, until its next records came.
The stake should name a restart only while some of its neighbours' links have no reading from before it. [It now does](../handhelds/an-old-disk-is-a-long-outage.md).
