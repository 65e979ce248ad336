# A picture passed for inspected ground

Entry: public-22

An independent tester (a model) found that a KML file with a drone photo and a probed square of 0.04 ha lifted the bars of 30 ha.

LIBKML gives an overlay's frame as a polygon. The reader now drops a polygon whose corners no placemark has, for outlines and no-go areas too.
Going by LIBKML's `icon` field was rejected: a placemark's own attribute of that name would have dropped a drawn rock.
`inspect` also refuses a polygon that is switched off, and a second layer, since each opened ground that nobody meant.

Tests: `test_a_picture_is_neither_inspected_ground_nor_ice`, `test_an_inspection_takes_no_hidden_polygon_and_no_second_layer`.
