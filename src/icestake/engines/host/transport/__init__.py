"""Signed UDP between machines: packets, peers, the roster of members, and radio frames on their way."""
