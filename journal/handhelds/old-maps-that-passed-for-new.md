# Old maps that passed for new

Entry: new

An independent tester (a model) showed the first, and read the others in the code. Each repeated in a test.

| what happened | cause | fix |
| --- | --- | --- |
| The watched page of hosts that had all died was dated anew at each rewrite, so it never warned. | Only a run on one machine counted as stopped. | Hosts and offices that are behind the clock count too, as in the terminal. |
| A clock that was set back made an expired `map.json` current. | A negative age was taken as none. | `map` and `route` refuse a clock that is over two minutes before the map's stamp. |
| A restarted handheld dropped a whole saved crevasse once any ground that it touched was drawn again. The rest showed as uncertain. | Bars ended whole. | Only the part that is drawn again ends. |

A clock that is set back to a time after the stamp cannot be seen.

**Tests:** the last two of `tests/field/test_stale_records.py`, and `tests/fleet/test_saved_bars.py`.
