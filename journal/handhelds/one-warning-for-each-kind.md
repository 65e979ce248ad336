# A hazard beside the way hid one of its kind ahead

Entry: new

**Found by** an independent tester (a model). A team 8 m inside the margin drove onto a nunatak with no warning.

**Cause.** All ground of one kind, but for crevasses, gave only its nearest point.

**Fix.** Each piece gives its own. That alone would miss a margin that bends across the way. So all that lies beyond half the way to that point is set aside, and the rest gives its nearest too.

**Cost.** More warnings beside a ragged edge.

**Test.** `test_a_hazard_beside_the_way_hides_none_of_its_kind_ahead`.
