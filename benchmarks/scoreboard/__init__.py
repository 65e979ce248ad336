"""Weighs a change to the stake: the same surveys under two versions of the source, side by side."""
