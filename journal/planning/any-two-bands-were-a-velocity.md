# Any two bands passed for a velocity

Entry: new

An independent tester (a model) found that bands such as `vx_error` were taken by their order, unless their names were on a list of suspects.
The list is deleted. Only bands without names go by order.

Test: `test_bands_with_other_names_are_velocities_only_if_the_user_names_them`.
