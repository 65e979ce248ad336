# The first install refused an upgraded stake's file

Entry: keeper-1, keeper-6

**Found by** an independent tester (a model).

**How it showed.** Six stakes of 0.10.0 were upgraded by the manual. After a power cut, all six exited with `unknown key 'number'`, and no notice could reach them.
The same rewritten files lacked the `needs_mark` and `receipt_key` that the changelog promised.

**Cause.** The unit starts the first install at every boot, and that reads the file strictly before it hands over. The disk's format allowed for this, and the file's did not.

**Options.** The code that refuses is already on the ice, so only the file's form can change.

| option | why not |
| --- | --- |
| A launcher that parses nothing. | It helps only computers that are set up again, and a crew that forgets it has a dead stake. |
| A second file for new keys. | Crews copy one file. If the second is left behind, `needs_mark` is silently off. |
| Plain keys until the fleet has a notice of a release. | The natural order is to install and copy on one visit, and sign the notice later. |
| The commented form for every fleet. | A stake on 0.11.0 would silently lose `needs_mark` and its mark. |

**Fix.** A key that the first install lacks stands on a line that begins `#0.12+`, which older releases take for a comment. The prefix names a release, so this one passes over later keys
in the same way, and a slip of typing is still refused. A fleet is known to be old by its files or its unnumbered table, and `first-install.txt` keeps that fact once both have changed.

**Tests.** `tests/fleet/test_upgraded_fleets.py`. The tester's script passes with the real 0.10.0. The scripts of keeper-5 and keeper-6 read these keys as plain TOML from an old fleet's file,
which is just what stops its stake, so they are restated in the same module.

**Cost.** In an old fleet, a stake that runs 0.11.0 does not see the keys of a newly written file. Files that 0.11.0 has already spoiled need a visit, which the changelog describes.
