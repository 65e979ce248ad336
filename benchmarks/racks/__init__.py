"""Many hosts on few machines, a rack to a machine, under clients' load and real faults. docs/hosts.md has the steps."""
