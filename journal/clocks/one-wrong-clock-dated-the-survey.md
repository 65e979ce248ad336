# The first stake's wrong clock dated the whole survey

Entry: stake-2

**Found by** an independent tester (a model). Twelve stakes were planted ten minutes apart, the first with its clock a year ahead. All 106 readings between the
other eleven were misdated, those eleven raised `clock`, and none without GPS became usable.

**Cause.** Between two lone stakes the elder's time won. It then counted as shared, though one clock showed it, and beat each later stake.

**Fix.** A claim counts the clocks that show its time, up to eight, and twice as many win. A stake that took a time which its clock does not show says so in every frame, by a
boot number from 251 up, and keeps that on its disk. It states its own clock at growing gaps until five clocks make the time sure. While clocks are tied, no reading is dated, for 30 rounds at most.

| option | why not |
| --- | --- |
| a plain majority | 30 of 50 stakes that restart with one wrong time would win, and counts that lag would flip times to and fro |
| counting only clocks that are stated in a dispute | a sound survey has had no dispute, so it would enter its first with a count of one |
| keeping the count on the disk | a stake whose clock stepped while it was off would claim eight clocks for its wrong time |
| the receivers' time | a fix reaches a stake stamped by its own clock, and `GGA` has no date. Not built |

**Cost.** Nine more bytes in a claim until eight clocks are counted. Five wrong clocks that are planted first, all with one error, still win; with two to four, readings are misdated
until twice as many sound ones are in. A life on a borrowed time shares its boot number with the one before in one case of five, and then shows only in its stamp.

**Test:** `tests/stake/test_clock_poll.py`. I expected three wrong clocks to be outvoted by the sixth sound one. It took the seventh, since no stake heard the first six, and readings were misdated until then.
