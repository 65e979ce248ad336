"""Makes a submitted key name one reading on all machines, with no coordinator."""
