# After an upgrade a host refused its own folder

Entry: T5

**Found by** an independent tester (a model): a survey from 0.6.0 in a polar grid was "another run", and the message advised removing it. Another found that one host's table with CRLF split a survey in silence.

**Cause.** A run's identity was a hash of its files' bytes, into which 0.7.0 wrote a derived scale.

**Fix.** Scenarios are compared by what they mean. A run goes on with the scale that it began with. A host whose packets do not fit is named in the log, and no message advises removing a folder.

**That fix caused a bug,** which a third tester found: an empty replacement derived today's scale, and so was ignored for good. It now listens first,
and takes the scale that the others sign their packets with. At first it gave up after 10 s and guessed. It now waits, and refuses once the run is over.
So that a survey whose hosts are all launched late still starts, each says that it has nothing, and they go on once all have said so.

A tester then found that one dead machine stalled such a launch for good. After 10 s, over half the hosts now suffice.

So if most machines of a survey from 0.6.0 were replaced at once while the rest were down, they still guessed. The run's age tells the two apart in practice: over half now suffice only within 15 minutes of the start.

**Open.** They still guess if a survey is begun, upgraded and loses most of its machines within that time. They are then told exactly what a late launch with a dead machine is.

**Cost.** With a `crs`, an empty host cannot start while all that might speak to it are down. Nor can a survey that is launched late with half its hosts or fewer, or over 15 minutes late without them all; it needs a later `--start-at`.

**Tests:** `test_a_replacement_takes_the_maps_scale_...` in `tests/engines/test_processes_hosts.py` and the two after it, of which a case of the last is expected to fail, and the second and third of `tests/record/test_folders.py`.

## The listening is gone

It made every late launch with a `crs` wait, for the sake of surveys that 0.6.0 began, and still guessed. Several hosts now refuse such a survey, and say that `map_scale = 1.0` in the scenario lets it go on. An empty replacement then reads the scale from that file.
A lone host has nobody to disagree with, and goes on as before. The test is `test_hosts_go_on_with_a_run_that_began_without_a_scale_only_once_...`.
