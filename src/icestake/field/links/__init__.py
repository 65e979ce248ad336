"""What each link's readings show: its history, its rate and its steps."""
