# `check` blamed a killed worker on the record

Entry: new

**Found by** a second reader (a model).

**How it showed.** A process that drew a map was killed. `check` exited with 0, and said that the field tools refuse the record. Every promise had been judged.

**Cause.** A dead worker and a refused record raised the same error.

**Fix.** `KilledError` is its own kind, and ends the command.

**Test.** `test_a_killed_worker_is_not_blamed_on_the_record`.
