# "Non-glacier" was ice

Entry: outside-8

An independent tester (a model) found 12 of 50 stakes planned on a polygon of that class, and that debris stayed ice though `--ice` did not choose it.

Any word that ended in "glacier" passed for a glacier's name. A list of negations would have been one more guess, so a name no longer shows that a polygon is ice.
A blank `type` beside `ice` does not either. Debris adds ice only if it is chosen.

Cost: a file of several named glaciers with no inventory ids needs `--ice all`. Three older tests that took a name or a blank for ice now mark those polygons.

Tests: `test_no_word_that_ends_in_glacier_makes_ice`, `test_a_polygon_of_no_type_beside_one_of_ice_is_refused`, `test_debris_adds_ice_only_if_it_is_chosen`.
