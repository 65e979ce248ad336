# A new reading could take an old one's id

Entry: D17

**Problem.** A measured reading's id was its two ends and its second. A stake that loses its disk can [live through a second again](one-second-in-two-lives.md). Disks, collections and the office then kept one of the two readings.
Dating nothing until the time is proved makes that rare, but a proved time can still be minutes off.

**Fix.** The id ends with `@` and the range, as `readings` already wrote it for namesakes, and the range is in the disk's key. Nothing changes on air, since a batch always carried the range.
Two results of one second that also agree to the centimetre still count as one reading.

| option | why not |
|---|---|
| The boot number in the id | It would cost bytes on air in every batch, and a lost disk forgets it |
| The range only where two readings clash | The stake that acknowledges cannot know of a clash after both ends were wiped |
| Rewrite old ids as folders are read | Other programs read `acks/` for themselves, and would find none of its ids in `readings` |

**Old ids stay.** Two rows are one reading if they agree in the id's stem and in range (`storage/reading_ids.py`). `readings`, `check` and the office give a reading the id under which the folders first recorded it.
A real stake's own list has no record to go by, so it has the new ids, and `import` matches them.

## Three things that went wrong, or nearly

- **Raising `user_version` to 3 would have stopped upgraded fleets.** On a real stake, the first install opens the disk at every boot, and only then hands over to the newer release. It refuses a higher version. So format 3 keeps the number 2, and is known by its key.
  Release 0.10.0 opened and wrote a migrated disk in a trial by hand; no test runs that release.
- **A host repeated two acknowledgements under new ids.** I stopped two hosts of 0.10.0 in round 69, and let this code finish their run. All five promises held and `readings` listed each reading once, but two of the 51 rows of `acks/` were repeats, which another program would have counted twice. A host now remembers every id without a range that its record has.
- **A rounded list doubled readings again.** Lists of release 0.8.0 have no checksums, so a spreadsheet's rounding looked like a second reading of the same second. Such rows now go without the range in their ids, and conflict as before.
  If the rounded list is imported before the true readings, the office ends with both, where it used to keep only the rounded ones.

**Cost.** Ids are six characters longer. Each disk is rewritten once, in one transaction. Another range for the same link and second is no longer a conflict in the office, if a gateway, a disk or a checked list gives it.

**Tests.** `tests/storage/test_reading_ids.py`, with the hosts, `--data` folders, mirrors, sim, lists and office of `tests/cases/release-0.10.0`; `doubles_no_reading`; `is_kept_beside_it`.
