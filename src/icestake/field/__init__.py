"""What field teams use. Sees only what stakes publish and store."""
