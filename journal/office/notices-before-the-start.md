# A second notice before the start dropped the first

Entry: new

**Found by** reading. Before the start no notice is in force, so each replaced the one before.

**Fix.** A new change builds on one that is due at the start. My first fix did so only for the settings after the new notice's time. An independent tester (a model) showed that this put
a raised speed bound off for 30 days. It now holds before that time too.

**Test:** `test_changes_before_the_start_add_up...` in `tests/fleet/test_settings.py`.
