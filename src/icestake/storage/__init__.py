"""Stake disks: SQLite files, and their stand-in under the virtual clock."""
