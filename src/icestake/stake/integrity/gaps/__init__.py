"""Finds the gaps in the ice round one stake, from what its own links do and what its neighbours say of theirs."""
