# The office's clear ground is a lease

**The problem.** An independent tester (a model) showed two wrong answers in the office. A gap that raised no alarm stayed clear until its readings were shipped, up to 12 hours later, or 37 at an overloaded
gateway. An alarm that was held up left its ground clear for seven hours: a report counted for six, and one made in the hour after the alarm did not repeat it.
`tests/office/test_lease.py` forces both, and its three cases failed before this change.

## What would bar ground goes at once

The field tools bar a stepped link on a second reading, or on a second link of the same stake. So one stake always sees the whole of that evidence, and now sends those links as it would an alarm.
It does the same for two links that leave their trends by 3 deviations and 0.35 m, which is how an opening of 0.5 to 1 m shows. All its other readings follow within 30 rounds.

| rule for a link | stakes that hurry readings on sound ice |
| --- | --- |
| any two readings 3.5 ranging deviations apart, as for the field's faintest steps | 4 of 48, in two days |
| 5 deviations apart, or off the trend | 24 of 2,000 in `catchment`'s first 7 hours, 18 of them in the first hour |

The second rule was kept. It can miss a faint step that the full record joins to a clear one at a neighbouring stake, until more results put it off its trend.

Nine gaps of 0.8 to 6 m were then forced among 40 stakes, with all alarms suppressed (seeds 11 to 19). After 90 minutes the office refused a route over each. In seven it left open no link's middle that the full record closed, and in the others one and two.

## No news is not clear ground

A stake says hourly that the office has all its news, and withholds that word while any lacks a receipt. Ground closes 2.5 hours after the last word. The argument is end to end: it does not matter where news is lost or queued.

| word | bytes | an hour, at 2,000 stakes | why not |
| --- | --- | --- | --- |
| a whole report | 27 | 54,000 | over three times what a gateway was taking |
| reports packed in columns | about 12 | 24,000 | still too much |
| a name alone | 3 | 6,000 | on fast ice a region outgrows 5 m in under three hours, so places must come too: 17,000 in all |
| a difference from one named report | 6 | 12,000 | one lost report voids 12 hours of words. Receipts for reports would take more than the gateway's own budget |
| **the low bits of the place, and a hash of the whole** | 6 | 12,000 | any recent report will do to read it |

A renewal has 30 bits of name and hash. Among 20,000 stakes, one in 50,000 also fits another stake, and is then dropped. It is misread only if its own stake has no report in the office as well.

**Why not shorter.** The lease is a period and a trip. Half the period would take 24,000 bytes an hour, and a frame goes one hop in a round at best, over up to 30 hops. Within the lease, a district whose radios have all failed looks
like one whose renewals are on their way. `cut` alarms from its rim usually close it sooner.

**What it replaces.** Reports no longer repeat late alarms, and go daily, not six times a day.

**Under faults.** Seeds 31 to 40 had a gap among 32 stakes, with restarts and wipes on its banks, a wiped gateway, a storm, and all news lost for five hours. Half had their alarms suppressed.
The office refused a route over the gap 3, 4, 5 and 7 hours later in all ten. At the end it still left open up to 9 links' middles that the full record closed. In the two runs that I traced, those lay 40 to 73 m from the gap.

## A crew's list

`stake --readings` now names the survey in each row. It takes that from the disk, since last season's disk can be read under this season's file.
