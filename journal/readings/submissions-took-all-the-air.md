# Submissions took all the air

Entry: new

**Found by** an independent tester (a model). While 300 clients submitted ranges, 36 restarted stakes stayed closed for as long as they went on.

**Cause.** A stake took submissions as fast as its whole radio could deliver them, and they go ahead of beliefs.

**Fix.** While a stake's place is unsettled, it counts the submissions that are delivered at either end. Beyond a quarter of its bytes, with six rounds' worth to
spare, it tells clients "later". With that load, 31 and 32 of the 36 are open 40 rounds after the restart, on two seeds. One of the two still misses `recovery` on
median error, by 3 cm, as the tester's lighter loads did.

**Tried first.** Counting them as they were taken refused a single burst that the radio could well deliver. Refusing at the other end too dropped submissions that had waited
for a silent stake, just as it came back. The first hour is left out, since a new survey has no map to keep up.

**Test.** `test_submissions_and_the_map.py`: 6 of 36 were open before.

**Cost.** An unsettled stake takes about one submission in three rounds. The tester's clients got 710 to 760 through in 90 rounds, a third as many as before.
