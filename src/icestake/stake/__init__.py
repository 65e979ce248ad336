"""What runs on a stake: bytes and time in, bytes and estimates out. No sockets, no truth."""
