"""An outside check of the promises. It imports nothing from icestake: it runs the commands and reads the files.

See docs/promises.md.
"""
