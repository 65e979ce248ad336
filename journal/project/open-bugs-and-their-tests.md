# Open bugs, and their tests

**Problem.** The README had about 70 known issues. They mixed bugs, limits, intended refusals and missed targets, so the worst were hard to find. Many had no test, and some were no longer true.

**Rule.** Whatever can lose a reading, mislead or leave a hazard clear, and a better design could avoid, is a bug. A design that refuses, or closes the ground, counts.
The list of 0.9.0 left out over twenty faults that were not fixed, and called others limits. An independent tester (a model) found that, and they are back.
New tests are in `tests/open_bugs/`. Each asserts what still holds, and only then expects the failure, strictly. Most force their trigger, so that a new draw does not flip them.

## Where each bug is listed

[The known issues](../../docs/known-issues.md) name each bug and its test. This file once had a second table of them, which drifted: it named a test that had been renamed, and several that had lost their marks.
So the page is now the only list, and `tests/test_manual.py` checks that its tests exist. Other entries of the journal cite the rows below.

| row | its name on that page |
| --- | --- |
| K101 | Late refills |
| K110 | A power cut that spoils the drive |
| K4 | A gap of 1 to 2 m late in a season; A field of gaps in ice that shrinks |
| K6 | A late `cut` |
| K8, K111 | The office's map lags by its lease |
| K11, K12 | A handheld bars a slow crevasse late; A slipping crack outruns a handheld's bar |
| K13 | A handheld is late with restarts behind an outage |
| K14 | A moved stake stays on a handheld's clear ground |
| H17 | Blocked paths turn a corner |
| K16 to K19 | A small offset passes the marks, and the three entries after it |
| K20 | One obstacle blocks all of a group's links |
| K23 | A moved group is named late |
| known-202 | Ice outruns the speed bound |
| P94 | An age is a year too old after a restart |
| K24 | Stakes that vanish together are not `lost` |
| K27 | Ice that stretches is listed as a crevasse |
| K124 | A replacement repeats rows |
| K127 | A mistyped position passes |
| K35, K136 | Nothing is encrypted; Ranging is not authenticated |
| K33, K133 | One stolen stake gives away the secret |
| K129 | Hosts' logs only grow |
| K130 | I/O errors end a host |
| K37, K39 to K42 | Small surveys miss `recovery` |
| K38, K141 | Large runs have missed `recovery` |
| K29 | False `moved` alarms closed a season |
| X11 | Late acknowledgements under heavy loss |
| K46 | A field of crevasses is not listed |
| K139 | Batteries miss the season |
| K140 | One gateway cannot serve 2,000 stakes |
| K47, K142 | A stake's process takes too much memory |
| K48 | A fast handheld goes blank |
| K49, K50 | A handheld shows little of the clear ground |
| K51 | Handhelds are not told of inspections |
| K146 | News jams the way to a gateway; The office keeps a shortened range |
| K52 to K55 | The four kinds of false alarms |
| K56 | Few receivers close the ground |
| K58 | Heavy loss passes for a cut; No route out of a storm |
| K59, K145 | Slow reopening after a mass restart |
| K60 | Radios that come right keep their ground closed |
| K61 | Shear and surges close ground |
| K62 | Scarce radios map slowly |
| K63 | A spur has loose lobes |
| K143 | New keys wait after a power cut |
| K144, K147 | A damaged part stops the tools, and the two entries after it |
| K148, K150 | A replaced host's stakes defer submissions; An overloaded host closes its ground |
| K151 | An upgrade refuses some older inputs |

## Bugs that have lost their tests

- The first lobes on a very scarce radio have none, since every change to the traffic moved them to another draw of `small frames and budget`.
- The cases of [bytes after a storm](../faults/bytes-in-the-second-hour-after-a-storm.md), of shear with hourly rounds and of a change of settings each pass since a redraw, though no fix was aimed at them.

## Cases that did not show their bug

| row | tried | result |
| --- | --- | --- |
| K12 | a crack that slips six times as fast as it opens, among 48 stakes 58 m apart | all of it was barred within an hour of the first alarm |
| K12 | fifteen times as fast, 60 m apart | all of it was barred at once, half an hour after the first alarm. At 56 m, [one seed of 23 is late](../handhelds/a-suspicion-that-came-too-early.md), and is now the test |
| K13 | one stake wiped and silenced in a colliding crowd of 81 | safe, since the handheld showed under 2% of the crowd |
| K13 | a third of a strip wiped and silenced behind 85% loss | safe on 4 seeds |
| K19 | one of four receivers 5 m off, along a turn of the survey | coverage of 100% on 8 seeds |
| K19 | one of three or four, 4 or 7 m off, among 12 stakes | coverage of 100% in 12 runs; with three, nearly all stay closed |
| K20 | an outlying receiver whose radio reads 5 m long | coverage of 100% on 4 seeds |
| K112 | a crevasse of 10 cm a day among 24 stakes | the office listed it no later than the full record |

## Strict marks

An independent tester (a model) found that 29 of 64 marks were lenient and 21 excused any exception, and that seven marked cases passed. All are now strict, and excuse only a failed assertion.
Six cases that passed lost their marks, though no fix was aimed at them. Many rest on one draw: `a_day_off_come_to_agree` and `weathered_only_by_widening[silence]` each flipped between two builds.
So after a redraw, a case that passes loses its mark, and one that fails is traced. The marks of the two long tests were made strict without a run.

## In 0.9.0

Two were worse than the README said. With 6 of 8 receivers 4.5 m off along a strip of 40 stakes, coverage fell to between 12 and 40% on 3 of 4 seeds; on 20 stakes in a block it held on all 12.
An obstacle of 4.5 m at a neck of five left usable stakes outside their regions on 17 of 30 seeds, where a mix of sizes had given 4 of 60. That has since been fixed.

One could not be shown, and has since been fixed. The doubt about [a silent receiver beside a move](../receivers/moved-with-silent-receivers.md) was kept only in memory. But in 8 restarts of that case no stake left its region, and in 12 on the bench one stake did, once.

## No longer true

| claim | evidence |
| --- | --- |
| Twins of 35 address bits fold the map | Fixed. A scenario knows every id, so it refuses twins within five radio ranges. Refusing all twins would stop 0.6% of surveys of 20,000 for nothing. `plan`'s ids have none, up to 200,000. Stakes' files that are written by hand are not checked. |
| An unreadable sector in `parts/` or `journal/` stops a host | Fixed: both are read round it. Such a journal always counts as damaged, or one that fits in the bad sector would pass for empty, and be deleted. |
| A handheld warns only once | Fixed: it warns again at 25 and 10 m. |
| Radios that turn 3 m short miss `recovery`; rounds of 20 minutes blank a handheld; a gap that closed during a wipe stays barred | Each test passes, and so do three fresh seeds. Their marks are gone. |
| A spur sends too many poses; bars cover a sparse survey | Their tests pass, and their marks are gone. No fresh seeds were run. |

## Moved to the limits

These add to [the earlier arguments](limits-of-any-design.md). Five were wrong, since a design could refuse or close the ground: the list of 0.8.0 and the silenced bank, which are now fixed, and the stakes that are set back, the unheard stake and the traverse, which are open bugs again.

| limit | the two histories, or the arithmetic |
| --- | --- |
| New keys wait for a host | It is dead, or it is cut off with a grant that the rebooted hosts' old disks lack. The others hear the same. |
| A list of 0.8.0 | Two seasons with the same ids can write the same bytes, and both must still open. |
| A gap that silences its far bank | In a storm the near bank hears the same nothing. Only closing every silent district would bar it, and ground is meant to stay usable in a storm. |
| Stakes that are set back to where the old speed would have had them | Ice that kept its speed, with no crew, gives the same places. Only a bar that never shrinks after any outage would hold both. |
| No `x, y`, and never heard | Nothing in the inputs depends on where it stands. |
| A death in sleep | A living stake sends nothing until its wake either. |
| A usable stake outside its region, on a handheld | Nobody but the truth knows which 5% those are. |
| A replanted group | A slab that slid moves the same stakes by the same vector. |
| A traverse bends | Its stakes share one error without a bound, so wider regions only lower the odds. |
| A partition without GPS closes | A group that was carried off hears the same, and must not keep its place. |

Refusals and closures for want of evidence went to their subjects' pages, and missed targets to the benchmarks.

## The testers' scripts

An independent tester (a model) replayed all 90 on commit 8da9378b. These did not exit with 0.

| script | why | covered by |
| --- | --- | --- |
| core-4, device-3 | They carry a region forward without `slack_m`. `check` finds that core-4 keeps `widening`, in 4 runs as processes and 8 in the sim. device-3's regions grow by the tenth of the bound that is due. | `record/promises/test_widening.py`, `read_before_a_pause` |
| device-6 | It looks for a place, which a survey's only stake no longer has. Its status treats all five sentences rightly. | `device/test_devices.py` |
| public-13, public-15, public-21 | They patch the emulator, and tell the stakes nothing of `survey`, `answer_bytes` or `shared_sigma_m`. | `test_two_surveys`, `keep_the_budget_with_their_answers`, `an_error_that_all_receivers_share` |
| public-20 | An open bug. Nothing is listed, but stakes raise a false `opening`. | `raise_no_opening` |
| page-2 | The crevasse's interval holds on all five days. On one of them the script also picks up another line near by, which is listed as `closed`. | `added_up_over_the_stakes_old_holes` |
| stress-3 | The limit on new keys: two dead hosts are not retired, and others have lost their disks. | `replaced_beside_two_dead_ones` |
