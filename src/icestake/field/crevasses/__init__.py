"""Finds crevasses among the links, measures their opening, and keeps their inventory."""
