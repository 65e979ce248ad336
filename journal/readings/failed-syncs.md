# A commit whose sync failed came back

Entry: L5, L25

**Found by** an independent tester (a model), with `fsync` failing under real stakes.

**How it showed.** A stake acknowledged readings that a power cut then took. Another set its sound disk aside as damaged, with the
only copies of three readings. No test had ever lost unsynced writes.

**Cause.** A commit that raised counted as not made. But it was whole in SQLite's log, and the disk was reopened after every error, which
recovered it from the page cache. A repeated offer then found its row, and a repeated insert broke a constraint, which counted as damage.

**Fix.** A failed commit stays waiting and is made again, and nothing new is taken meanwhile. Every change can be made twice. The
connection stays open after a failed write. A new one writes the log again and syncs it; if that fails, the disk is only read, and
the stake offers, echoes and acknowledges nothing from it. That also covers a kill between a write and its sync.

**Wrong turns.** A checkpoint at opening syncs the pages, but leaves a hole in the log at which a power cut would end it. A checkpoint that
restarts the log has no hole, but a tester showed that any reader then stops the stake. The new test also caught, in 3 of 120 seeds, an
echo from an unsynced disk bringing an acknowledgement at the other end.

**Tests.** tests/storage/medium.py sits under SQLite, and keeps only the writes that a sync has carried. With it,
`test_no_acknowledged_reading_goes_with_the_unsynced_writes` kills stakes, cuts their power and fails their syncs at random. After every
acknowledgement it reads both ends as a power cut would leave them. It failed 6 of 6 seeds before, and passes 90 of 90. It does not tear a
write, or lose a change to a folder.

**Cost.** One write of about 70 KiB and a sync when a stake starts after a crash.
