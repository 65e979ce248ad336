"""The link emulators' processes, which wake stakes, carry their frames and strike them with the scenario's faults."""
