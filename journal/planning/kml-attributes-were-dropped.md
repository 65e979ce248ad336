# A KML layer in a folder lost its attributes

Entry: outside-10

An independent tester (a model) found rock planned as ice. LIBKML drops `<SimpleData>` whose schema it does not find, in silence.

The reader counts each attribute's values in the text, and refuses the file if GDAL gave fewer: any attribute of an outline with several shapes, and a radius in a no-go file.

Test: `test_attributes_that_gdal_drops_are_refused_where_they_matter`.
