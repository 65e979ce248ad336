# Finding damage in stored data

## Problem

A review of 0.6.0 flipped single bits in a dump of the disks: 102 of 200 changed what was read, with no message. A flip in
a SQLite file's header could say "upgrade icestake", which also stopped `readings` for every other disk.

## Parquet

All figures are for a 17 kB dump of 13 disks, whose footer is 11% of it.

| check | silent changes |
| --- | --- |
| none (the review's figure) | 102 of 200 flips |
| page checksums | 16 of 20,000, all in the footer |
| and the footer's row counts against the pages | 108 of the footer's 14,872 bits |
| **and its column names against the schema** | none in `tests/storage/test_parquet.py`, which flips 400 bits in each of three kinds of file |

I had guessed that the footer's row counts were the gap. The cases that I looked at were all names: Arrow casts a struct by
name, so a field with one wrong letter became a column of nulls. For the same reason a file may lack a normal point's three
columns only all together, as the files of 0.6.0 do.

A checksum of the whole file in its metadata was not built. Other programs copy metadata when they rewrite a file, and
their sound files would then be refused. It would also make `status` read a whole record to use its end.

## SQLite

Each of the header's 800 bits, flipped in turn, then read and written:

| outcome | before | after |
| --- | --- | --- |
| harmless | 411 | 378 |
| reported as damage | 351 | 422 |
| "upgrade icestake" | 30 | 0 |
| read as an empty disk | 1 | 0 |
| read-only for good, so never set aside | 7 | 0 |

A newer format must still be refused and left alone, not set aside as damaged. So the format's number is stored twice: in
`user_version`, and hashed in `application_id`. Format 1 hashes to 0, which is what its files already hold.

## The journal's lock

An NFS client turns `flock` into a POSIX lock, which is exclusive only on a file open for writing. The test makes the same
substitution; no NFS server was tried.
