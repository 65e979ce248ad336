# One copy of a disk hid the others

Entry: L4

**Found by** an independent tester (a model), four times. An old, empty or partial copy hid up to 132 of 617 readings, and giving one folder more gave fewer rows.

**Cause.** The first copy of each disk counted, or the fullest backup. No copy need be a superset of another.

**Fix.** All copies are united, in any order. A reading that one copy holds twice stays twice, for `check` to find. Two more finds had the same root:
a disk that was full at the end was dumped as empty and never read again, and the `._NAME` files of a Mac were taken for the first copy.

**Tests:** the first of `tests/storage/test_copies.py`, `test_a_disk_that_could_not_be_read_...` and `test_the_hidden_files_of_a_mac_...`. One old test asserted that a disk hides its backups, and now asserts the union.
