"""Where a new stake, receiver or gateway would win back the most clear ground."""
