"""Emulated radios, receivers and altimeters for real `stake` and `handheld` processes on this machine."""
