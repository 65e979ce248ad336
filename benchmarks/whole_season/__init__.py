"""A small season with real stakes, from its first round to its last: `python -m benchmarks.whole_season --help`."""
