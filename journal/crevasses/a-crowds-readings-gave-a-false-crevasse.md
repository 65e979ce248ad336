# A crowd's readings gave a false crevasse

Entry: new

**Found** in [twelve days of real stakes](../engines/two-small-seasons.md) round a crowd. From the first day, a `suspected` gap of 9 to 15 m barred half of the stakes. No staged record had shown it.

**Cause.** A leap is a link's change less its trend, and the trend was the median slope of the six nearest intervals. A stake in a crowd reads a link three times within minutes when it takes it up again, and then gives one mean a day later.
Such short intervals have slopes of tens of metres a day, and were the majority. Carried over the long interval, they made steps of 5 to 25 m, whose stated error came from the few long ones.

**Fix.** An interval counts only if its slope is at least a tenth as sure as the surest. Evenly spaced readings give what they gave before.
A weighted median was not tried, since one true step in a long interval would then echo in its neighbours.

On day 3 of that run the clear share went from 0.59 to 0.95, and no crevasse is listed on any day that I asked.

**Test.** `test_readings_that_are_minutes_apart_give_no_trend_to_the_day_between_two_others`.
