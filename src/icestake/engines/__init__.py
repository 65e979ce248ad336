"""What joins stakes to the world: a virtual clock, or real processes on one or many machines."""
