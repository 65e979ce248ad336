# A handheld showed ground that nobody was watching

Entry: R27, R28

[Settled only in part](../checking/a-second-reading-of-the-tests-after-0.10.0.md#rows-that-are-not-wholly-settled): R25, R37, R38

These are the simplest ways that I found to close such ground. R24 stays open. So do R36 by radio alone, and R23 from the second day on.

## Among settling stakes (R25)

Only calm stakes range in every round for a handheld. The plan was that the others do not vouch. But all stakes are settling for their first 65 rounds, and for 130 at 50 to 70% loss, so the first map would come that much later.
They now [range one link in four rounds](../crevasses/close-on-the-first-doubt.md), and a stake that has had no result for 20 more bars its own ground. That also covers a stake whose bytes have run out.

| a stake moved by 12 m in rounds 45 to 58; five seeds | before | after |
| --- | --- | --- |
| unsafe stake-rounds | 6, 3, 11, 10, 2 | 4, 3, 2, 5, 3 |
| stake-rounds shown | 1,934 | 1,710 |

With a wait of 12 rounds, one survey at 50 to 70% loss showed 253 stake-rounds in place of 697. So it is 20.

## Restarts behind an outage, where most frames are lost (R24)

A busy stake sends one frame a round, and at such a loss is not missed in time. I had it bar its own ground while over half of all frames are lost. Two surveys at 50 to 70% loss then showed **nothing** in 190 rounds, in place of 697 and 794 stake-rounds.
Stakes there settle and stir by turns, and each stir closes an edition. That is no fix, so it is only in `benchmarks/tradeoffs/patches/faint-stakes-bar-their-ground.patch`.

## After a wipe (R23)

If both ends of a link have lost their disks, a gap that opened meanwhile leaves no trace on any stake. A stake with two links that nobody has refilled now vouches for nothing. One such link is allowed, so that two wiped neighbours close nothing.

Closing for good would be safe, but handhelds hear of no inspections, so one wipe would end the season there. It lasts a day, by which time the office has both readings.
A stake that was told of its planting is exempt. So is the survey's first hour, or a host that was launched late would blank its share.

**Cost.** A wipe of all stakes blanks every handheld for a day, and not for about 110 rounds.

The tests of remembered bars switch this rule off, or a blank map would pass them. That showed several faults. Stakes with no place had told a handheld of their open links only as they restarted, which a gap no longer makes them do. They now give a word in each edition.
The banks of a 5 m gap now have [no bytes to tell of all of it](a-cracks-first-news-had-no-bytes.md), so after a wipe part of it is clear a day later. I first let that test pass by the day's blank, and an independent reader (a model) caught that. That is now fixed. A gap in the first 30 rounds before any fix is still open, since no stake has an earlier range.
So is this: a receiver took a gap of 3 m for 20 m a day, and inherited that bound through a restart. Regions then grew by 120 m a day, and no stake could vouch. 0.10.0 raised the same alarm, and recovered in four draws of four; now none does. It came before these changes, and I did not find the commit.

## Slow and slipping cracks (R36 to R38)

[One stake's links can do little better](../crevasses/cracks-below-the-least-rate.md). With hourly results, a crevasse of 8 cm a day was listed on day 3.0, and barred by radio on day 7.6. So handhelds load the office's bars.
A scenario's handheld has no office, and is as late as before. The office sets no margin, so the handheld's own is small: half a range round each open link's middle, which the longest links had anyway. I did not measure its gain.

A visitor first took all of its run's bars. On one host's folder of two, the links to the other host seemed torn, and barred half the survey. Such a folder now gives only its listed crevasses.

## A field log (R28)

A row vouches for 30 rounds, which is what stakes that range may take to show a gap. A daily log with rounds of a minute therefore has clear ground for half an hour a day. Hourly rounds keep it open.

## A new stake (R27)

Until it has spoken, a handheld hears what it would without it. It has just become unusable and is covered, so `check` gives it the news's time, as it does any such stake. A moved stake (R26) is not covered, and is never excused.
