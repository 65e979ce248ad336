# `check` excused real losses

Entry: T2

**Found by** an independent tester (a model): 448 readings were really lost in round 40, the run was stopped in round 75, and a
wipe due in round 500 made them all exempt. A model's reading of the checker found the rest.

**Cause.** Any wipe in the scenario that ended after the reading was *taken* counted as a loss of it, whether or not it had
happened, and even if the acknowledgement came up to 30 rounds after it.

**Fix.** A wipe counts only if the run reached it, its machine was running then, and it came after the reading was stored at that
end. The acknowledging stake held the reading when it acknowledged. The other end held it when it last spoke, at most four rounds
and a frame's delay before. Beside that:

| was | is |
|---|---|
| an exempt reading could be held with any value | it must have the acknowledged one |
| one key for two pairs or values was a figure | it is a breach, `reused_id` |
| rounds in which an end published nothing were never connected | only those that its host reports lost |
| overlap was tested among normal points only, and never for a stake with a clock fault | single readings count too, and a clock fault excuses only from its start |
| results were held against exchanges only if there was a normal point | in every finished run |

**A wrong guess.** Counting single readings in every run failed the survey whose clocks are a day apart: a reading from before
the stakes agreed on a time bore a time inside a later normal point. The two did not overlap in true time. So single readings
count where clocks are within 150 s, the limit up to which stakes trust them.

A tester then showed that counting in every run blamed a host that was restored from a backup, whose traffic has a hole. That is now printed as unchecked.

**Left as it is.** The 30 rounds stop when the asker loses its disk, because its estimate then no longer uses the reading. A disk
that is not in the given folders is printed as unchecked.

**Tests:** `tests/record/promises/test_durable.py`, from `test_rounds_without_estimates_that_no_host_reports_are_connected` on.
