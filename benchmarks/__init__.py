"""Measurements of icestake. Each module is a command: `python -m benchmarks.NAME --help`."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # as the commands do
