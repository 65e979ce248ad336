"""The host's side of the clients' commands."""
