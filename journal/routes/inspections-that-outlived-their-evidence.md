# Inspections that outlived their evidence

Entry: new

| found by | what showed | cause | fix | test in `test_inspections.py` |
| --- | --- | --- | --- | --- |
| two independent testers (models) | One from the day of planting lifted a field of crevasses that opened later | Growth was taken from a link's last readings before the visit. With none, nothing had grown | Such a link is held against its first reading | `from_before_the_first_readings` |
| a tester's lead | A crew came during a storm, a gap opened after it, and the storm ended. The gap was clear | The torn links were dated by the storm's `cut` alarms, which were older than the visit | That both ends range again without the link is newer evidence | `one_from_a_silence` |
| the author, trying that lead | An office's map ended with an `IndexError` | Alarms without readings have a table of links of their own, whose rows were looked up in the readings' | Those bars name no links | `an_offices_alarms` |
| a tester's lead | At the office, a stake that died after the visit had no bar | It was overdue at the visit, which counted as vanished | A stake that is reported `lost` must have been so then | `only_overdue_at_the_office` |

The second showed on a staged record, whose far bank keeps its old place. In two sims with a gap of 60 m, the ground was barred without the fix.

**Cost.** A crew that inspects a torn link before both its ends have stored another reading must record the visit again.
