# Five things that `import` and `status` passed over

Entry: new

Independent testers (models) suspected the first four from the code. The last came from `test_spoilt_maps.py`, which spoils offices, runs and stakes' histories, and asks the map and `readings`.

| fault | fix | test |
| --- | --- | --- |
| An office that was imported into a new folder lost its inspections. | They come with their withdrawals, and a damaged one is named. | `inspections_come_with_its_rows` |
| A gateway's `.misdated` files were skipped, with readings that may have had their receipts. | Their readings are taken, and nothing else. | `a_gateway_set_aside` |
| A list that was cut at the end of its header, or within its last two names, passed as empty. | It is named. A stake marks its own empty list. An empty one from `readings` is named too, since programs rely on that header. | `cut_in_or_after_its_header` |
| `status` called stakes usable whose readings had not come for 37 hours. | It shares that rule with the map. | `whose_readings_do_not_arrive` |
| A torn office was imported without its `alarms/` and `acks/`, though the tables behind them were lost. With the stakes wiped too, the new one opened a gap. | They are taken from a damaged office, so the bars stay, and `readings` still shows the loss. | `what_a_torn_office_made` |

**Ruled out.** A reading that conflicts with the office's gets its receipt, but only once it is synced in `conflicts/`, which copies keep (`another_value_from_a_gateway`). Without one its stake would send it for ever.
