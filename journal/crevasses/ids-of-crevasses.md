# An id can pass to another crevasse

Entry: G11

**Found by** an independent tester (a model): a false "crevasse 1" on day 7.5 later vanished, and a real crevasse got its id. It was [mended later](the-inventory-depended-on-the-question.md#ids).

**Cause.** The record is searched at fixed times and at the time asked. What only the time asked shows takes the next number, and no later command knows of it.

**Options**, none built:

| option | why not |
| --- | --- |
| list only what fixed searches show | a new crevasse would be missing for up to ten days |
| search every day | ten times the work, more false crevasses kept for good, and the same fault within a day |
| name a crevasse by its first day and place | both shift as readings come, so every id would be less stable than now |

An id that a fixed search has given is never reused.

**Test.** `test_an_id_is_never_given_to_another_crevasse`.
