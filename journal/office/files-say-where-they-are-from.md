# Files say where they are from, and hazards are confirmed data

**The problem.** Ten finds by independent testers (models) had one shape: a file that was lost, old, simulated or of another survey read as "nothing there". A review had reproduced four of them, and traced them to rules with several owners. A handheld compared boxes, `import` ignored whether stakes were real, one silent stake meant "a part", and a slow clock was believed.

## Origin

| option | verdict |
| --- | --- |
| One manifest for each writer, in place of the lists of parts and the tallies | The review's aim, at about 700 lines replaced and a migration of every stored folder. It advised the gate first. Not built. |
| The origin inside the survey's designation | Stakes seed their frames' checksums with that, so a rehearsal or an upgrade would split a fleet. It is used only in lists. |
| More keys in `run.json` and `ground.json`, and one owner of each check | Chosen. Earlier releases pass over them, so no version changes, and a handheld's first install still reads the file. |

`record/origin.py` owns real or simulated, and the clock. `HandheldMap.is_of` and the one loader in `fleet/handheld.py` own a handheld's survey. `Moment.lasting_bars` owns what the file carries.

## Hazards

| option | half copy | rebuilt from the spool | folder lost or restored |
| --- | --- | --- | --- |
| Two copies, as in 0.11.0 | lost | lost | lost |
| Better advice | lost | kept if it is followed | lost |
| Counted among the parts | refused | lost | lost |
| Their names in the fleet's `office.json` | lost | refused | refused, and nobody knows where they lay |
| Their files in the fleet's folder | lost | kept | kept |

The second, third and last are built, since each covers a case that the others miss. Only the folder that the fleet names writes to the fleet's store, so a withdrawal in a trial copy ends nothing. The store has a folder for each start and CRS, so next season begins empty.

An office that was never given `--take-over` has no store. If it is rebuilt without its old folder, against the advice, its hazards are lost.
A handheld's memory is its saved map. It loses a hazard only if that is lost while its `ground.json` lacks the hazard too.
