# A full disk ended a host

Entry: K130

**Found by** independent testers (models), by reading.

| what showed | cause | fix |
|---|---|---|
| a host ended once RUN had been full for a minute | the wait had a limit | a host's has one only after a signal to stop |
| it ended at once if the disk said so at a sync, as NFS does | a failed sync cannot just be repeated, since the kernel drops its pages | the journal writes those bytes again first |
| a full temporary folder ended a host with many keys | their index spilled there | it stays in memory |
| `run` ended after a minute, and could not resume | it kept the limit, for scripts that wait for it | it waits as a host does |
| a sync that gave an I/O error ended a host | only a lack of room was waited out | the record and the reports, which are written from memory, are written again |

**Cost.** 78 bytes of memory for each key of 36 letters. A life already kept each of its own submissions in memory.

**Left.** An I/O error still ends a host while it copies disks at its start or stop. It may be a bad sector of the source, which no wait would mend. Run the host's command again.

**Tests.** `tests/engines/host/test_disk_full.py`.
