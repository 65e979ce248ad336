"""Judges the central map, the office's and a handheld's against the true gaps: `python -m benchmarks.gaps --help`."""
