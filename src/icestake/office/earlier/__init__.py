"""Reads what the stakes of release 0.10.0 sent in place of standings and sweeps: renewals, debuts and serials."""
