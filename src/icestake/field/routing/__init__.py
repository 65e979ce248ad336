"""Routes over clear ground."""
