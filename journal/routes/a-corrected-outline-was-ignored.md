# A corrected outline was ignored

Entry: new

An independent tester (a model) stopped a sim, added a rib of rock to its outline, and resumed it. `route` crossed the rock. A host that restarted did the same, with a line in its log.

**Cause.** The ground's files are no part of a run's identity, since viewers rewrite them. The run then kept its first copy of them for good.

**Fix.** A run that goes on takes up the present files, and drops the former ones' sidecars. No stake is told of them, so no row changes.
Refusing was the other choice. It would keep a host down because someone had opened its outline in a GIS program.

**Cost.** Until all hosts have restarted or been given the new file, the field tools refuse folders that show different ground, as before.

**Tests:** `makes_no_other_run_and_is_taken_up` and `keeps_the_mask_of_its_elevations`. The second guards my first attempt's mistake: a rejoining host had not read its sidecars, so all were stale.

## What the first fix broke

Another independent tester (a model) found three faults in it. The first test now covers them.

- An outline that a power cut had emptied replaced the run's sound copy. A file that GDAL cannot open is now passed over, and whatever is replaced is kept in `scenario/former-*/`. The log says which.
- The engine was handed the copy as it was before, so `RUN/office/` kept the old outline.
- A `start` that a user had added to the copy was forgiven only while the ground's files were unchanged. Both edits together kept a host down.
