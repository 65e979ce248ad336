# What a team carries

Entry: public-35

The briefing of 0.10.0 opened with alarms at "2,057,527 s". Its visits had to be copied into `--via` by hand, `--to` refused the dead stake that was to be visited, and nothing told the lead when a gap cut a route in use.

| question | choice | the other way |
| --- | --- | --- |
| Which time zone? | That of `start`, or the computer's if that is UTC. Every time shows its offset, and `--at` takes it back | A new key would have changed every scenario's digest. A zone's name alone, such as CEST, cannot be pasted into a command |
| Where does a trip stop for a dead stake? | At the nearest point that a way from the base can reach, for all eight hours | The briefing's `nearest_clear` may lie on another island of clear ground |
| One stop a visit? | One for the stakes within a radio range | Visits chain: with a tenth of 600 stakes dead, one "visit" had 19 stakes and another 31 |
| In which order? | Nearest next, then 2-opt, by straight lines | True distances need a route for each pair |
| If there is no trip? | Yesterday's `trip.gpx` is removed, and the exit code is 1 | `route` leaves its file and says so, but a folder is copied whole, unread |
| When is a saved route cut? | When any of it is not clear | Asking for its margin again would fail every route by the next round, since it hugs that margin and places wander |

A receiver lists tracks by name, so a route is now named by its file and time, and a border that shares a crevasse's name gets a number.

**Batteries (public-33) are only half done.** A run's briefing names those that are flat or have under a week left, and no longer says that a flat stake may have fallen in. An office has no rows of `energy/`, since stakes report no charge. It will brief them as soon as it has.

## Times

Wall seconds on a busy machine, with the searches kept. No survey of 20,000 was timed.

| command | 300 real stakes, day 35, one core | 4,000 staged stakes, day 120, two cores |
| --- | --- | --- |
| `hazard` | 2 | 4 |
| `recheck` | 3 | 17 |
| `briefing` with a trip | 6 | 52 |
| `writeoff` | 2 | 3, for a refusal |
| `upkeep` | 4 | 18 |
| `report` | 6 | 36, on more cores |

The first command on the larger record took 173 CPU seconds. A briefing draws the ground for yesterday, today and the end of its trip. That is 47 of 57 s in a profile, and 33 are for carrying the links' bars with the ice. So at 20,000 stakes it will take some minutes, against a target of one.
