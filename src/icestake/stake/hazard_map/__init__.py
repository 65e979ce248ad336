"""The map on a handheld: which ground is clear, and until when.

A handheld floods a booking, and the stakes on that ground sweep their words towards it. It shows a cell only while its
word is fresh, so silence closes ground by itself. docs/handheld.md describes it, and docs/wire.md has the frames.
"""
