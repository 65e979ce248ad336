"""Monitors that tell when a stake should not be believed: it was moved or cut off, or a neighbour has failed."""
