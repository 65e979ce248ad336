"""Other estimators, on the readings that the central bound gets. Run them with `python -m benchmarks.peers`."""
