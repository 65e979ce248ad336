"""Reads and writes vector files, and converts their coordinates."""
