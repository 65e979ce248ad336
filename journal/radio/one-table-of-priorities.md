# One table of priorities shares the bytes

**Problem.** [Shares](handhelds-starved-the-survey.md) protected the survey from the services below it, but nothing protected those from the survey. So each had its own means.
The map had `MapBudget` and five kinds of bytes set aside. The uplink had two allowances and four shares of the bucket, and spent and refunded bytes to hold them, as ranging did. They all read five flags that the survey set on the budget.

**Decision.** A part demands bytes at a priority, and may spend what the demands above it leave. Each service earns credit for its share of the refill, and the lesser of its credit and its demands is reserved.
Credit is a right and holds no bytes, so an idle service costs the survey nothing, and a new alarm is reserved at once. The flags became demands: readings at risk, a backlog, and a mesh that is settling.

| option | |
| --- | --- |
| An account of real bytes for each priority | Not built. They would lock most of the bucket, or else be empty when an alarm came. |
| Credit for each priority | Not built. Thirteen shares cannot be weighed, and the order within a service is all that matters. |
| **Credit for each service, and order within it** | Chosen. |

## What it gains and costs

`python -m benchmarks.sharing --seeds 1-2` has 100 stakes, a storm, a gateway and a handheld. These trees differ in the table alone, and are from before the sprint. Each cell has both seeds.

| | open share | usable stakes that the handheld shows | median rounds of an alarm to the office |
| --- | --- | --- | --- |
| mains, before | 0.938, 0.924 | 4%, 5% | 14, 12 |
| with the table | 0.927, 0.924 | 19%, 17% | 10, 7 |
| real radio, before | 0.891, 0.897 | 0.4%, 0.3% | 24, 9 |
| with the table | 0.920, 0.902 | 0%, 0.4% | 15, 12 |
| batteries, before | 0.938, 0.911 | 0.1%, 1% | 10, 17 |
| with the table | 0.938, 0.923 | 15%, 8% | 11, 11 |
| 3,600 bytes an hour, before | 0.847, 0.797 | none | 5% and 24% came within the hour |
| with the table | 0.825, 0.769 | none | 44% and 100% did |

No promise was broken, and every handheld was safe. **The scarce radio loses 0.025 of its open share,** probably because its gateway's news now gets through. CPU was within the noise of a busy machine.
On ten grounds of the scoreboard (`quick`, `heavy-loss`, `storm-and-surge` and `colliding-crowd`), with one seed each, the open share changed by -0.045 to +0.025, and by nothing on average. No stake was misled. The loss was on `four-corners`, which was not run again.

## What failed on the way

- **An uplink's share of 12%** took alarms 36 to 60 rounds, and on batteries most never came. Its old allowances had added up to 21%. With 25% they took 10 to 21 rounds, but the map was left just under the tenth that its test asks for, so the share is 24%.
- **Credit was first charged for every byte.** Pulses used the map's up in calm times, so nothing was reserved in the round when a stake was moved. Bytes that the survey leaves over now cost none. I did not weigh that by itself.
- **Calm stakes [found no bytes for their words](../handhelds/words-that-found-no-bytes.md).** I tried a standing demand for two words, which gave 34,000 to 62,000 m² in the second hour, against 59,000 to 69,000 with that entry's fix. Pulses rank above words, and can take the map's whole credit.
  A protocol with many small frames that each have a deadline needs a bound on its highest priority.

## A crack's first news

It had been paid from the survey's bytes. It is now the map's highest priority, so it holds back the pulses and not the survey. A late pulse only closes ground.

## A moved stake stayed on the handheld for longer

`test_a_stake_that_is_moved_among_settling_neighbours_is_soon_off_the_map` then gave 9 unsafe stake-rounds, where it allows 7. I first blamed the bytes, but the trace showed 60 to 200 to spare.
The stake's first result after the move put it in doubt at once. It then waited up to six rounds for a second result before it checked its other links, and those checks waited behind unacknowledged readings.
Near a handheld it now checks them all on the first doubt, three a wake whatever its backlog. On ten seeds the unsafe stake-rounds fell from a mean of 4.9 and a worst of 9, to 3.6 and 7.

**Tests:** `test_shares.py`, `test_budget.py`, `test_planner.py` and `test_crowded_air.py`.
