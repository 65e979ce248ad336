"""The three failures that bite at scale, each with its defence off and then on: `python -m benchmarks.defences`."""
