# Parquet footers piled up in a long sim

Entry: sim-2

**Found by** an independent tester (a model): a season of 60 stakes grew from 0.3 to 1.2 GB. A season of 70 on today's start went from 0.40 GB on day 10 to 1.02 GB on day 87.

**Cause.** At each audit of a gateway, the sim reads the footer of every collected part. Of seven ways to use a PyArrow file, one leaves cyclic garbage: `ParquetFile.schema`, which refers to the footer and is cached in it.
The sim collects garbage only after 100,000 new objects, and each footer is two.

**Fix.** Both uses take `schema_arrow`, so a footer is freed with its file. Remembering the parts that have passed would have missed a later loss, and collecting at each audit would have left the cycle in the other reader.

No whole season has been run with the fix, so other growth is not ruled out.

**Test.** `test_no_footer_waits_for_the_garbage_collector`.
