# The field tools on day 120 of 20,000 stakes

Each command was to take under a minute, and `route` and `crevasses` ten seconds. **On one core, only `hazard` and a repeated `crevasses` meet their targets.** Nothing was changed, since speed work waits for the known wrong answers.

The record is staged, by `python -m benchmarks.field_seasons record RUN --seed 571201`. `benchmarks/field_speed.py` timed the tools of 3fbb0840 once each, on one core of an overloaded machine. Wall times were up to a quarter longer.

| CPU seconds | the first of a new day | again | GB |
| --- | --- | --- | --- |
| the first `map` of all, with nothing kept | 1,570 | | 3.8 |
| `route` | 307 | 77 | 1.9 |
| `crevasses` | 62 | 8 | 1.6 |
| `map` | 880 | 571 | 3.0 |
| `briefing`, with no trip | 409 | 141 | 2.0 |
| `upkeep` | 340 | 63 | 1.9 |
| `report`, timed apart | 215 | not timed | |
| `hazard`, likewise | 6 | | |

The searches and the map's frames use up to eight cores, so these are not the times on a large machine. But [a repeated `route` once took 11 to 14 s](keeping-the-field-tools-work.md#result) on five cores, and a `map` 39.
A new day costs `route`, `briefing` and `upkeep` 230 to 280 s each, against 54 for `crevasses`. Most of that probably goes to the search for seams. No profile was taken.
