"""The client's deliverable: a printable report, and a styled GeoPackage of the same figures."""
