"""Signed UDP between machines: packets, peers, the roster of retired hosts, and radio frames on their way."""
