# A nunatak drawn in one line with the outline was filled

Entry: outside-11

An independent tester (a model) found it. `make_valid(method="structure")` fills what a ring goes round twice, which is safe for rock and unsafe for ice.
Ice is now what that method and the even-odd rule both fill.

Test: `test_a_hole_that_is_drawn_in_one_line_with_the_outline_stays_a_hole`.
