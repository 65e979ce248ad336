# After an upgrade a host refused its own folder

Entry: T5

**Found by** an independent tester (a model): a survey from 0.6.0 in a polar grid was "another run", and the message advised removing it. Another found that one host's table with CRLF split a survey in silence.

**Cause.** A run's identity was a hash of its files' bytes, into which 0.7.0 wrote a derived scale.

**Fix.** Scenarios are compared by what they mean. A run goes on with the scale that it began with. A host whose packets do not fit is named in the log, and no message advises removing a folder.

**Tests:** the second and third of `tests/record/test_folders.py`.
