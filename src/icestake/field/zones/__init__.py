"""The ground that stakes vouch for, and the bars that close parts of it."""
