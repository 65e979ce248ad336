"""One checker for each of the five promises. Each returns a `Verdict`."""
