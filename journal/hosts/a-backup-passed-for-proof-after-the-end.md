# After a run's end, `submit` called a stored reading refused

Entry: new

**Found by** an independent tester (a model), in two ways. Each gave exit 2 for an acknowledged reading.

| how | cause | fix |
| --- | --- | --- |
| Its host was restored from a backup, and run again after the end. | Such a life waits for no refill, so its old disks passed for proof. | Disks are proof only if a life in that folder began before the end, and reached it. |
| The client met a full queue, and was paused over the end. | It looked in the folder only if the run had ended before the call. | Wherever it finds the run ended, it looks. |

**Cost.** A new reading gets 75, not 2, at a host that did not run to the end.

**Tests.** The last two of `tests/engines/host/test_ended.py`.
