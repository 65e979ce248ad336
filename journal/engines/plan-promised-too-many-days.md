# `plan` promised more days than were measured

Entry: K115

**Known** from the list of 0.9.0's bugs. `plan` gave the median stake 123 days and the worst 92 "at best", whatever the layout. `season-small` had drawn 36 and 51 mW, which is 91 and 65.

**Cause.** Its figures were those of 63 calm stakes on slow ice.

**Fix.** It says that the layout's days are not known, and gives only the fewest that were measured: 62 for the first battery, and 69 for half.
A model of crowds and relays was not built, since gateways have never been measured.

**Test:** `tests/field/plan/test_battery.py`.
