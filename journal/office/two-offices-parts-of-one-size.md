# Two offices' parts of one name and size passed for copies

Entry: outside-20

**Found by** an independent tester (a model). Two offices each had one `opening` alarm, in an `alarms/all.parquet` of 1,543 bytes. Given together, one alarm was dropped, and a route crossed its link.

**Cause.** `Record` took two parts for one if their names and sizes agreed. Only a run's own parts have unique names.

**Fix.** Any other part is known by the SHA-256 of its content. That reads each such file once more, and only when several folders are given.

**Test.** `test_parts_of_one_name_and_size_are_copies_only_if_their_content_is_the_same`.
