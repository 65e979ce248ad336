# A full disk ended a host

Entry: new

**Found by** independent testers (models), by reading.

| what showed | cause | fix |
|---|---|---|
| a host ended once RUN had been full for a minute | the wait had a limit | a host's has one only after a signal to stop |
| it ended at once if the disk said so at a sync, as NFS does | a failed sync cannot just be repeated, since the kernel drops its pages | the journal writes those bytes again first |
| a full temporary folder ended a host with many keys | their index spilled there | it stays in memory |

**Cost.** 78 bytes of memory for each key of 36 letters. A life already kept each of its own submissions in memory.

**Left.** `run` still gives up after a minute, since a script may be waiting for it, and cannot resume. A sync that fails with an I/O error still ends a host, which then acknowledges nothing more.

**Tests.** `tests/engines/host/test_disk_full.py`.
