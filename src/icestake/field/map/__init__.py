"""The map: one offline page with a time slider, or a picture of one moment."""
