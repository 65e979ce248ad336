# A briefing denied a gap that stakes had reported

Entry: page-6

**Found by** an independent tester (a model). With 14 `opening` alarms standing, the briefing said "none is new or growing" and "to visit: none".

**Cause.** It read only the list of crevasses, which waits for readings. Ground closes on less, and that evidence had no name in it.

**Fix.** The ground keeps the bars of grown and torn links apart, as `broken`. Away from listed crevasses, the briefing gives each piece as a possible gap, as a cause of lost ground, and as a visit.
With nothing found and too few readings, it says so in the words of `crevasses`. `status` also says that its count of alarms is one of stakes.

**Not done.** The tester's lesser faults of the page: inspections on a crevasse's card, dates, and the legend. The office's page still draws a possible gap as uncertain ground.

**Test.** `test_a_briefing_names_a_gap_that_alarms_show_before_readings_do`.

**Too many, afterwards.** A tester then saw up to five possible gaps round one listed gap. They were the bars of its own links, which in four sims reached 29 to 67 m past its strip. A piece that lies wholly within 0.8 radio ranges of a listed strip is no longer named (`own_links_are_no_possible_gaps`).
