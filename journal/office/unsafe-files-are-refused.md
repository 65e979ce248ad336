# Unsafe files are refused, and doubtful settings take the safer side

Entry: D23, D24, D25, D26, D27, D28, D29

**Problem.** A real stake that could believe forged frames, pass its budget or lose readings only warned, or said nothing. Nobody reads the log of a stake on a glacier.

## Files (D25 to D28)

[The first vetting](unsafe-settings-started.md) spared hand-written and older files, since a refusal leaves a planted stake dead. That exemption is deleted. The refusal lists each key to add, and the changelog makes it a step of the upgrade.
0.10.0 takes all those keys, so a file can be amended first. If it was not, a handover ends at once, and the unit's restart brings back the old release, as for any release that stops. That was read in the code, and not run.

## Receipts (D29)

A stake without a `receipt_key` believed any receipt, and then stopped protecting those readings.

| option | result |
| --- | --- |
| refuse its file | A hand-written fleet has no office key from which to make one. |
| ignore receipts | It would repeat its alarms and readings for ever, and crowd out the others' news. |
| let receipts end repeats, but free no reading | Chosen. A forger can delay a reading until the next boot or collection, and cannot lose it. |

Its log then fills as if it had no gateway. Emulated stakes keep bare receipts, since a run has no forger.

## A notice that may be due (D23)

A stake that booted with its clock past a notice's time kept the old settings for four hours if it heard nobody. If its clock had been reset, it kept them for good.
Now a clock has no vote until the stake's time is proven. With no neighbour's clock either, it takes the lower of the two budgets and the higher of the two speed bounds, for however long that lasts. The timer and the `.pending` file are deleted.

The speed bound is part of the frames' checksum, so such a stake may be unable to read its neighbours. Adverts do not depend on it, and a stranger's frame already hurries them.

## A blank card (D24)

A replaced card has the file's budget, which a notice may have lowered. So a stake with an `office_key` that has never heard an advert stays off the air, but for its own adverts, until it has heard one and has any notice that it names.
Its adverts have a reserved digest, which asks for an answer at once. A settled neighbour would otherwise take up to an hour.

| option | why not |
| --- | --- |
| do not start the stake until then | Receivers are planted first and alone, and their crews must see the fix and the mark. |
| ask at every boot | It would also cover a restored copy with an older notice, but costs every restart two rounds, and more on a battery. |

Zero was the first reserved digest. Radios that had announced nothing yet then hurried each other for ever, as a test of the idle traffic showed.

**Left.** A cut-off group whose cards were all replaced looks like a fleet without notices. A restored copy with an older notice, or a stake that was off while one spread, sends on its old settings until it hears a neighbour.

**Tests:** `tests/engines/device/test_vetting.py` and `test_first_start.py`, `test_a_stake_without_a_key_lets_go_of_no_reading`, and `takes_the_safer_of_each_setting` and `waits_for_the_settings_in_force` in `tests/fleet/test_settings.py`.
