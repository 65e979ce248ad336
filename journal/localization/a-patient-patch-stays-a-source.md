# A patient patch stays a source

Entry: new

The test that a baseline dies with its source had begun to fail, and had been changed to switch off the patience of patches. A review asked for it back as it was.

A stake with firm anchors lets small changes in its peers' lists wait for 120 rounds. The loss of a link to a GPS stake was such a change, so the old patch went on giving a baseline to it.

A list that loses a link to an anchor now has the patch laid again at once. `tests/stake/bootstrap/test_local_frame.py` has the test as it first stood. It costs a rebuild in each such case.

The test of two rows has its 80 seeds again, and that of moved corners all six. A tight net must reopen in 30 rounds, and is expected to miss 25 on some draws.
