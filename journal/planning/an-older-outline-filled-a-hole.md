# An older outline filled a newer one's hole

Entry: outside-12

An independent tester (a model) found that outlines of 1985 and 2023 were united. Only a polygon with 99% of its area inside another was refused.

Polygons of ice that share over 1% of the smaller are now refused without `--ice all`, and always if one covers the other's hole. Under 1% is a sliver between neighbours.

Test: `test_two_outlines_of_one_glacier_are_refused`.
