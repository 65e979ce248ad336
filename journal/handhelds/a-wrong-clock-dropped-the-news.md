# A handheld with a slow clock dropped the stakes' alerts in silence

Entry: routes-4

**Found by** an independent tester (a model). A real handheld whose clock was 20 minutes slow showed a 70 m gap as clear for 17 rounds after the one beside it had closed it.

**Cause.** A frame's checksum is of its edition, and the handheld worked out the edition from its computer's date alone. Later news failed the checksum as if damaged. Pulses have no edition, so the lease went on.

**Fix.** `fleet/timekeeper.py` has two witnesses. The receiver gives the time of day. A frame that passes the checksum of one of the next three editions shows that the stakes are ahead, and twelve in a row that pass
none, with none read for an edition, suggest a wrong date. On any of these the handheld warns and shows no clear ground. When the doubt ends it forgets its clear ground and asks again, since alerts come with the answers.
It does the same after its radio's port was closed, or a wake came late enough to drop frames. Requests do not count, so another handheld's wrong clock does no harm.

A clock that is only seconds slow would still drop the first frames of each edition. Closing the map for those would ring the bell for nothing, so within the tolerance the handheld takes the stakes' lead.

**Not chosen.** Running on the receiver's time: `GGA` has no date, and `route` goes by the computer's clock.

**Cost.** No map while the clock is over a round off. Stakes whose common time is over a round ahead close it for that long in each edition.

**Tests.** Those on clocks, dates and editions in `tests/fleet/test_handheld.py`.
