# A line through a step measured nothing

Entry: new

**Found by** an independent tester (a model). In the hours after a sudden gap of 3 m, it was listed as 0.0 m (0.0 to 1.6), and as 6.5 m (4.4 to 8.6).

**Cause.** Only a gap of over 5 m was measured by its steps. Under that, each link's length came from a straight line through its readings. A stake reads a link in a burst once it has stepped, and the line carried that slope on for hours.

**Fix.** `jerks.py` finds each time at which three links across changed faster than ice flows. Every link's change over that time is measured as one jump, and is taken out of its later readings. The lines then measure only what is left, so the gap also has no rate of metres a day afterwards.

In five sims with gaps of 1.5 to 4 m, asked every half hour, 37 of 37 intervals hold the true width. Before, 30 did.

**Test.** `test_a_sudden_gap_of_3_m_keeps_its_width_though_its_links_were_read_in_a_burst_after_it`.
