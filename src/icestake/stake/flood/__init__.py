"""How news spreads from stake to stake: one flood, and the relay that hurries its urgent topics.

A feature declares a `Topic` and its record, and decides only what to say and which items are in scope.
"""
