"""A seeded simulation of many hosts, with the real transport, replication, keys and membership, and no stakes.

Time, packets and the loss of unsynced writes are simulated. A seed and a commit replay any failure.
"""
