# News went with a restart, or waited though its route was back

Entry: K109, K146, office-7

**Found by** independent testers (models), from the manual's own limits and from the code.

| what happened | cause | fix |
| --- | --- | --- |
| an alarm that had reached no gateway went with its stake's restart | it was only in memory | a slot of the disk keeps it, and the next life sends it with its own time |
| ground stayed closed for hours after a gateway returned, and a cleared alarm stood for a day | the lease waited for receipts, and repeats for their timers | serials replace the first. All news is repeated when the route leaps by over three waves |
| a stake's `history/` that lacked the day of an alarm vouched for the days after | its estimates were all `complete` | they have serials too |
| a gateway's restart, dated hours ahead, later cleared its alarms | only `history/` was set aside | so is the uplink's folder |
| a host whose `office/` was lost never started again | tables were written without `run.json` | the folder is made anew, and a host starts without it |

**Cost.** One commit in each wake that changes an alarm, on stakes that have heard of a gateway.

**Left.** After an outage of under 60 rounds, lost news still waits up to 150 for its repeat.

**A slip.** The first version bounded the news that awaits receipts only on stakes that had heard of a gateway. `test_account.py` shows it.

**Tests.** In `test_lost_news.py`, the four from `test_an_alarm_that_reached_no_office_outlasts_its_stakes_restart`, which all failed before; and the last of `test_import.py`.
