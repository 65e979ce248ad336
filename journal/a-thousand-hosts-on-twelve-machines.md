# 1,000 hosts on twelve machines

**Question.** Does `frostmark` keep its promises as 20,000 processes on 1,000 hosts, through power cuts, a partition, and a rack that is lost and replaced?
One machine cannot say. A host of 20 stakes takes about 270 MiB, so they need 270 GiB, and a kill tests no sync. Twelve machines of 32 GiB are the fewest that hold them with a quarter to spare. A thirteenth replaces the lost one.
