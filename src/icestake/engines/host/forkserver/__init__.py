"""Forks stake processes that share as much memory as they can. Stakes import from here, so this imports nothing."""
