# A path passed for a URI, and a damaged footer for sound

Entry: T15, L25

**Found by** an independent tester (a model): a folder named with a time of day could be written, but not read. PyArrow took the path for a URI; it now gets an open file.

The footer of a Parquet file has no checksum, which was [known](../readings/checking-stored-data.md). Each new file has one in the bytes before the footer, where other readers do not look.

**Test:** the last of `tests/storage/test_copies.py`.
