"""The map that the mesh carries: which ground is clear, on whose word, and until when.

Stakes draw it afresh in each edition, and relays spread it, so that a handheld finds it waiting beside any of them.
"""
