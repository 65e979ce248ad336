# After an upgrade a host refused its own folder

Entry: T5

**Found by** an independent tester (a model): a survey from 0.6.0 in a polar grid was "another run", and the message advised removing it. Another found that one host's table with CRLF split a survey in silence.

**Cause.** A run's identity was a hash of its files' bytes, into which 0.7.0 wrote a derived scale.

**Fix.** Scenarios are compared by what they mean. A run goes on with the scale that it began with. A host whose packets do not fit is named in the log, and no message advises removing a folder.

**That fix caused a bug,** which a third tester found: an empty replacement derived today's scale, and so was ignored for good. It now listens first, for up to 10 s,
and takes the scale that the others sign their packets with. One that hears nobody still derives its own; it must be emptied and started again.

**Tests:** `test_a_replacement_takes_the_maps_scale_...` in `tests/engines/test_processes_hosts.py`, whose second case is expected to fail, and the second and third of `tests/record/test_folders.py`.
