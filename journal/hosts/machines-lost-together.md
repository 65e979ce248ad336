# Machines that were lost together took readings with them in silence

Entry: K102, hosts-1, hosts-5

**Found by** independent testers (models). A rack was cut off, acknowledged readings on its own machines, and was lost. `readings` exited with 0 if empty machines took the old names, if one host was replaced and the other retired, or if a backup or a spare's folder was given.

**Cause.** Any folder with a host's index stood for that host. Only `retire` and `replace` left a trace of a loss, and `retired_alone` did not count a replaced machine as company.

**Options.**

| option | why not |
|---|---|
| acknowledge nothing without a second rack | the survivors of a dead rack would record no reading |
| each host notes in its folder who fell silent | the notes go with the folders, when machines are lost in turn |
| date a life's end by its last logged reading | a small host may log none for hours, so losses in turn look like losses together |
| signs of life in the log | chosen: they are copied wherever the readings are |

**Fix.** After each report that it has synced in its folder, and when another host returns, a host adds a sign to its log. A life also says how much of the last one's log it found on its disk, which hosts it knows to be retired, and that it has ended. A life is accounted for by a folder whose report goes as far as its last sign, or by a disk that had that sign. Otherwise its host was silent from that sign until its next life or its retirement. Two such silences of different machines that overlap are a doubt. A retirement counts as alone only if the roster says so too.

**Two ways round it,** which an independent tester (a model) then found.

| history | why no silence showed | fix |
|---|---|---|
| after a clean stop, two hosts ran by themselves and were lost | their last known lives had ended | an end excuses only a host's last known life |
| a host was lost with both its keepers | no log of those lives was left | each host also signs the lives of the hosts that it deals with |

Doubting every first life that begins in mid-run would have mended both, but every survey that was launched late would exit with 1. Still open: if all copies of a log are lost, and earlier backups of those machines are given, they pass. That needs the time at which others last heard them, and an overloaded host's own folder can lag that by any amount.

**Cost.** 53 bytes every 5 s in each copy of a log, and a report every 5 s, where it was 10. Two machines that lose both their folders in one power cut give exit 1 with nothing missing, since the others hear just what they would of a cut.

**What no reader can tell.** A backup from the last 5 s before the cut, or from during it, is the same as the folder of a machine that died then. Hosts that were cut off from their very start leave no trace. Logs of 0.9.0 have no signs, and are judged as before.

**Tests.** `tests/engines/test_lost_together.py`, `test_a_host_was_not_retired_alone_if_another_was_replaced_with_it`.
