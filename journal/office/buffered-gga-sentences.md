# A buffered GGA sentence passed for a new fix

Entry: H8

**Found by** an independent tester (a model). Twelve real stakes were stopped for five days on ice of 2.5 m a day. Each receiver
kept its first unread sentence and sent it when the port opened. Up to 10 stakes were then usable and 13 m off.

**Cause.** A sentence was stamped with the moment at which it was read. Its own time field was never looked at.

**Fix.** `Freshness` in `engines/device/gps.py` takes a sentence only if its time of day has advanced as the boot timer has, since
a sentence at least 30 s earlier. A backlog runs ahead of the timer, and the first sentence after a gap lags it.

**What lost.** Comparing the sentence with the stake's clock. That clock may be wrong, which must cost no fixes, and a sentence has
no date, so a stake that is switched off and on at the same hour would take a day-old one. A test of only "not ahead of the timer"
passes the first sentence of a backlog on a port that stayed open.
A span of 5 s came first. A tester broke it with 4 KB on a line of 4,800 baud, which drains for 8 s at only 1.2 times real time.

**Cost.** The first fix after a start comes 30 s later, or one interval later from a receiver that speaks only once an interval.
Two tests now send a sentence or two before those that they count.

**Test:** `test_sentences_that_waited_in_a_buffer_give_no_fix` in `tests/engines/device/test_devices.py`.
