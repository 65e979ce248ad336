"""What is simulated: scenario, ice, radio, ranging and faults. Knows nothing of beliefs."""
