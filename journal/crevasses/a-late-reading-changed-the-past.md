# A late reading changed the past

Entry: K28

**Found by** an independent reader (a model), in [an earlier entry](the-inventory-depended-on-the-question.md).

**Cause.** A link's readings are counted by a binary search, so their times of knowledge must rise. One that was overtaken took the time of the reading that overtook it.

**Fix.** Each reading also keeps how much later its own acknowledgement came. The inventory of a time, and the digest that keys its kept work, leave out those that were still to come.
Dropping overtaken readings for good would be simpler, but they can be a link's only ones from before a gap.

**Cost.** Four bytes a reading, in memory. Rows that are added to a folder afterwards, with earlier dates, still change what it says of those dates.

**Test.** `test_readings_that_arrive_late_do_not_change_the_inventory_of_an_earlier_time`.
