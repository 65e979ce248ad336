"""The sweep: words that merge on their way to a sink, as in synopsis diffusion (Nath and others, 2004).

A word is a set of numbers, held as the bits of an integer. Each stake speaks once a period, before those that are
nearer the sink, and says the union of its own bits and those that it has heard. Any part of a word is true alone, so a
repeat changes nothing, and a loss can only leave bits out.
"""
