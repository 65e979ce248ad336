# A card that spoilt more than a block took synced readings

Entry: new; narrows K110

**Found by** reading. Spoiling the last 32 KiB of the log took synced commits, so a power cut of both ends could lose a reading.

**Cause.** Each commit was in one place, next to the following write.

**Fix.** A real stake syncs each changed row into a second file, after SQLite's commit and before it acknowledges. Lines carry the commit's number, so a boot makes again only the commits that the disk lacks, and revives nothing that was dropped.
Blank margins of 64 KiB keep the rows from other files. A card may still map the two to one erase block; no program can see that. Hosts' disks have no twin, since other hosts hold their copies.

**A mistake on the way.** At first a disk without a survey's mark took nothing from its twin, to keep last season's readings out. An independent tester (a model) emptied both ends' SQLite files, and the boot then erased the twins. The twin's mark is now held against the stake's file too.

**Cost.** A third sync for each commit of readings, 130 to 200 kB a disk, and about 110 bytes a line. The twin is written anew at each boot.

**Tests.** `tests/storage/test_card.py`.

## A card that is read-only, or has no inode free

An independent tester (a model) suspected both from the code. On a small file system of its own, the stake exited with 2 on its lock, or with a traceback on its socket, and so refilled nobody.
It now locks the file for reading, and goes without its socket until it can make one. It then ran and read its disk in all six cases: read-only, no inodes and no space, each after a kill and a clean stop.

An independent tester (a model) then found that such a stake kept back a reading whose answer it had not stored. It offered nothing before a commit had worked, since its last row might never have been synced.
A row that is in the twin was synced, so those are now offered. A host's disk that is full from its stake's boot still keeps them back until it takes a write.
