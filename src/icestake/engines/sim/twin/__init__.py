"""The stake's compiled twin, which a long sim builds from the stake's source, and which gives the same rows."""
