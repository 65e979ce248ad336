# A refill was forgotten, and a full disk could not be read

Entry: L6

**Found by** independent testers (models).

**How it showed.** A neighbour came back empty while a stake's disk refused writes, and never got its three readings back. A stake that
restarted on a full disk forgot its `lost` alarm and its age, and could not be copied.

**Cause.** The restart was an event that was used up even if the log could not be read. And a full disk could not be read, since opening
it needs room for the index of SQLite's log.

**Fix.** A doubt about a neighbour stays until its log has been read. A ledger that opens its disk again doubts every neighbour that has
restarted. A disk that cannot be opened for writing is opened for reading, with that index in memory. Each pair also compares its logs about
once a day, which mends whatever else was missed and makes both ends verify their rows.

**Tests.** `test_a_refill_is_not_forgotten_while_the_disk_cannot_be_read`, `test_a_full_disk_refills_its_neighbour` and
`test_logs_are_compared_within_a_day_or_two_though_nothing_has_happened`.

**Cost.** A cursor and its answer for each link and day: 25 bytes, and at most two frames, if none is lost.
