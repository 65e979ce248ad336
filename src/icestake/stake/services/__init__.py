"""The survey's three jobs: to locate the stake, to watch its links, and to keep its readings."""
